# A steady CI

## The problem

CI refused three of five submissions, and took 30 minutes on 32 cores. Eight workers each took a whole file. They started about 120 labs, 106 of them with Cassandra.
Meanwhile the seeds forked eight more processes, beside labs whose limits are under a second. A failure printed only its assertion.

## What each change gains

These come from parts of the suite, each run once on a machine that was doing other work. The whole suite had not yet been timed.

| Change | By itself |
| --- | --- |
| Tests without labs have their own cores | 1,644 tests, with the 200 seeds and the models, passed in 558 s on 8 cores. They used 3,930 s of processor time, which no lab now competes with. They are given 6 cores, and the labs take those when they end. |
| Each seed is a test, and any test that shares no fixture is scheduled alone | Those 8 cores were busy 88% of the time, with no recorded times yet. |
| No Cassandra for most adoption tests | Such a lab started in 11 s, an adoption included. Labs with Cassandra took 18 to 21 s. |
| No optimising compiler where there is no load | Nothing: [the option never arrived](#where-the-processor-time-goes). |
| The tests that share the stores' lab run in one worker | One such lab, in place of one for each worker that met such a test. Each had stayed up to the end. |
| Installed packages and old releases are compiled once | Where Python writes no bytecode, each process of the packaged demo had compiled all that it imports. A node's imports take 1.5 s of processor time with no bytecode at all, and 0.45 s with it. |
| Everything is fetched first | 36 s, with the main servers already there. The packaged demos then passed with pip's index turned off. |
| Twelve labs at once, not eight ([undone](#a-wrong-guess)) | Three adoption labs used 4.3 to 4.8 cores. The tests of the stores, the guard and the balancers used 2.4 cores, one at a time. |
| The longest start first | Not measured. The longest file so far, `test_losses`, takes 570 s, so it must not start late. |

## Choices

**Two runs of pytest under `taskset`, not one with a scheduler of our own.** One run would have given one report, but needs xdist's private methods. The script that starts two only adds up their reports.

**A lab is sized for the machine, not for its pool.** `plan.cores()` read the affinity, so pinning would have lowered some loads unseen. The runner now states the count in `SITESWITCH_LAB_CORES` before it pins anything.
Fixed numbers in each test would have given a machine with two cores the load of one with 32.

**A test in the wrong pool cannot find the servers.** Its cache is a path that cannot exist, and whose name says what to do. A patch of `Lab.up` would have missed the labs that a command or an old release starts.

## A wrong guess

We first gave every lab two cores. Two demos and `bench scale`, each sized for 32 cores, then had about 130 runnable threads on six. Drills of like length sort together, so twelve would have started at once.
We then tried twelve labs, five of them under load. Beside about 20 cores' worth of other work, that took the load average to 250, and we stopped it after four minutes.
So eight labs run at once, and three under load. The first whole run so took 1,493 s, again beside other work and with half of the times unrecorded: 1,389 s for the labs, and 1,072 s for the rest.
Twelve labs on a quiet machine have not been tried.

## Where the processor time goes

The run had grown to 33 minutes. The option that turns Cassandra's optimising compiler off was in the environment, which stores do not inherit. It is now on the command line, for drills too, and a test looks for it there.
These are single runs at load averages of 25 to 180, in seconds of processor time. [races/spending.py](races/spending.py) samples a run.

| Starting a small lab | Cassandra | All nodes |
| --- | --- | --- |
| As before | 85 | 109 |
| No optimising compiler | 37 | 60 |
| That, with an archive of classes (not kept) | 34 | 63 |
| That, with the serial collector and no verifying of classes (not kept) | 35 | 61 |

The drill `dangling-rows` took 721 with that compiler. Without it, it took 564, 463 and once 1,768, which we cannot explain.
An idle lab takes 1.9 cores, and the tests' labs live for about 13,000 s, so idling is most of what is left. The other pool needs about 7,800 s, and now has seven cores.

Labs also keep their disks in memory where there is room, since the refused run had spent 5.6% of five minutes wholly stalled on its disk. We have not measured that by itself.

## The checks that had been eased

| Check | Now |
| --- | --- |
| `test_owners` | The record must be the old one with exactly the journal's new id. The second return to the backups runs with and without the writer's record. |
| `test_restored_database` | Its first form needs outcomes that are safe before the answer, and came back with those. |
| `test_moves` | The four old limits are strict expected failures. They conflict with [waiting for a quicker round](when-to-fence.md#waiting-for-a-quicker-round), which we chose. |
| The starved drill | It [still fails at 12%](bugs/auditors-starve-a-weak-store.md), which was already an expected failure. |
| `test_dumps` | Each restore has [one try](bugs/restore-races-auditors.md). |
| `test_haproxy_cells` | A new case runs the shipped count for each server, with bounds on both sides. It stretches the two seconds to two hours, so that it does not time the machine. |
| `test_shedding` | Its 500 reads are the design. It demands again that nothing more is admitted once the places are full. |

## The large report's search

The console's test of a report of 600,000 lines failed in two whole runs: its search gave nothing in 30 s. We first blamed the load. The cause was the tests' scripted desk, which had begun to group every line anew for each request of the totals. That took 2.1 s of processor time on the server's loop, and the console asks every 2.5 s, so a slower machine left the search almost nothing. A real casebook keeps its counts in a table.

The scripted desk now keeps its counts too, and the test is unchanged. On one busy core it took 24.3 s before, and 8.2 s and 13.1 s after.
