# Labs reserve their cores

## The problem

The whole suite took 25 minutes on 32 threads. Eight labs ran at once whatever they did, and those under load waited in three fixed queues. [A steady CI](steady-ci.md) has how that came about.
The aim is 12 minutes. A review proposed prepared disks, smaller groups of tests, and one queue that reserves measured cores.

## What each option gains

Each figure is one run, in seconds of processor time, on a machine that was doing other work.

| Option | By itself | Kept |
| --- | --- | --- |
| An optimised Python | Seed 3 took 6.8 with a build that has no profile-guided optimisation, 5.9 with Debian's and 5.6 with conda-forge's, with one fingerprint. | Yes, in `.ci/run` |
| Prepared disks | Nothing. A new small lab took 67 to start, and 20 s by the clock. Starting it again on its own disks took 73 and 62, in 17 and 14 s. Cassandra took 30, and then 31 and 28. | No |
| A quicker simulator's loop | Nothing stands out: the dearest function has 3% of a seed's time. Only fewer messages will help. | No |
| One queue, with reserved cores | Not timed by itself. A light lab measured 1.6 to 1.8 cores, where each had been allowed 3.1. | Yes |
| Modules cut into parts of 240 s | Not timed. Only modules marked `divisible` are cut, since many tests build on those before them. | Yes |

**The wrong guess was the disks.** We took a lab's start for the making of schemas and accounts. It is Java loading and compiling Cassandra, and fifteen Python processes importing, which a restart does again.
A prepared disk would also have had to be given new addresses and secrets. So we measured the restart, which bounds the gain, and built nothing.

An idle small lab takes 1.39 cores, of which the harness's own processes take 0.83, and Cassandra 0.24. That is still most of the suite's cost.

## How a worker waits

xdist gives a worker its next tests before it has ended the last, so its scheduler cannot hold a lab back. Each worker therefore waits by itself, before a group's first test and outside its timeout.
A folder has one file for each group that is running, and one lock gives waiting workers their turns. A dead worker's file counts for nothing.

The runner samples each group's processes, and `make times` records the cores that it used for three quarters of its time. A mean would let several drills' loads begin at once.

## The host takes cores away

Beside other work, one run took the load average to 118, and we stopped it. The host was giving 22 to 39% of this virtual machine's time to others, even while a third of it was idle.
`nice` cannot help against that. So a worker counts only the cores that the host has lately given, and fewer labs start.

The first whole run with reservations took 42 minutes, beside several other labs and with 13 to 32% stolen. None of its 39 failures was a missed time limit. Light labs measured a median of 1.6 cores, and those under load 3.3.
Those under load were starved, so we recorded only the light ones' figures, and the others still reserve 5.1.

The second ran alone and took 35 minutes, with 13 to 26% stolen in five samples. **That is slower than the 25 of 0.6.1,** and far from 12. It had 8% more tests, and we did not run the old suite on that host, so we cannot say what the reservations gain or cost.
One suspect is the turns: a drill that waits for five cores holds up every light lab behind it. The load also passed 100 at the start, when nothing had been stolen yet and ten labs began at once.

## The tests' defaults

Carried puts were off by the name of a test's folder, and the repair at once was off everywhere. Both are now on unless a module is marked `bare` or `unrepaired`.
We did not unmark a module merely because it passes at the defaults, since a test of a loss passes vacuously when nothing is lost. Only modules whose labs meet no stall or cut were left unmarked, and the rest say what they need.
