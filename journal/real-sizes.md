# Switches under real sizes, on a link that fills

## The problem

Outside loads paused 0.7.0 for 2.1 to 4.8 s, and left up to 5.6% of the writes unserved. [The peak load](peak-load.md) showed neither on a quiet host.
A trace of one outside run put the long gaps in the drains, and none at a fence. The peak load uses a third of its link, has an even rate, and lifts its lags with each order, so its drains are short.

## The load

`bench pause --load surging --scheduled --troubled` adds what the trace called for. The four older loads are as they were.

| What was missing | What it has |
| --- | --- |
| A link sized to the traffic | The heavy load's: 351 Mbit/s at 400 writes a second |
| Surges that outlast a drain, with slow syncs | 1.5 times the rate for 15 s in every 40. Between the sites a page crosses 2.9 times over and a file once. So the link is four fifths full, and a surge asks for 1.2 times it. |
| Lags that outlast the order | 1 to 4 s, lifted 3 s after it |
| Orders on a schedule | One every `--apart-s`, however many wait |
| More keys than a process holds, and reads of files | 16 MiB of held pages, and a tenth of the reads are files |
| Text that compresses less | 2.0 times at 12 KB, against 2.8 |

The record now keeps the reason that the site gave for each failed write. The trace had to infer them. [digest.py](real-sizes/digest.py) prints a run on one line.

## What it shows

Each row is one run of `--switches 8 --apart-s 9 --pages 5000`, on a machine with 32 AMD EPYC threads that ran nothing else. "Before" has the bug fixes since 0.7.0, and "after" the three changes below as well.
Every run that ended passed the checker. [The timings of 0.7.1](timings-of-0.7.1.md) have the repeated runs.

| Rate | Code | Unserved | Worst pause, s | Longest hold, s | Longest command, s | Small puts bare | Generator's p99 lateness, s | CPU-seconds waited for the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | 0.7.0 | 1 of 41,117 | 1.25 | Not reported | 16 | | 0.05 | 12 |
| | Before | 0 of 39,824 | 0.90 | 4.1 | 14 | | 0.02 | 4 |
| 550 | Before | 12,354 of 92,401 | 2.31 | 22 | 79 | 18% | 1.24 | 158 |
| | After | 38 of 64,663 | 1.16 | 16 | 50 | 2% | 0.38 | 38 |
| 650 | Both | Not ended after 300 s | | | | | | 40, 2 |

We had expected the load to show the outside figures at 400. It does so only at 550, where a surge takes every processor. **The two runs at 550 do not show what the changes gain,** since the host kept four times as much from the first.
Nearly all of that run's failures were refusals as overloaded: 9,123 for content, 7,777 for rows and 8,049 by the web server. The second had no such refusal, and 86 tries outlasted their clients' 5 s.
Of its longest command, 27 s were spent waiting for an earlier order. A switch now prints that wait on a line of its own.
At 650 the machine's processors were nearly all taken throughout, and we have no record of why the run did not end.

## A lane that comes and goes

[The bug's page](bugs/large-puts-waited-at-every-turn-of-a-lag.md) has the cause. These are simulated, with four large puts a second through six turns of a lag, and have this change alone.

| Stalled, then flowing, s | Puts | Took over 1 s: before, after | Bare: before, after |
| --- | --- | --- | --- |
| 2, 0.6 | 63 | 24, 4 | 52, 63 |
| 3, 0.75 | 90 | 24, 4 | 84, 90 |
| 3, 1.5 | 108 | 24, 8 | 84, 108 |

The trace proposed to send large puts bare whenever the standby's watermark is 1.5 s old. We did not build that. A watermark is that of the slowest cell, so one starved cell would make every cell's uploads bare.
Nor could it spare the first puts of a lag, which are what is left: they make the worst gap of the rarest kind of write, conditional uploads, 1.7 s or more.

## A standing queue of parcels

These are `drill saturated-link --repair --carry-bytes 8192`, twice each, for the 20 s without the witness. [The bug's page](bugs/carried-pages-wait-on-a-full-link.md) has the rule.

| Page puts | Before | After |
| --- | --- | --- |
| Spans of 2 s whose median was over 0.4 s, of ten | 4, 1 | 0, 0 |
| Spans whose p99 was | 5, 3 | 1, 2 |
| The median, s | 0.29, 0.33 | 0.28, 0.30 |
| The p99, s | 0.68, 0.70 | 0.66, 0.69 |
| Bare | 9%, 10% | 7%, 7% |

We had thought that a shorter queue must make more puts bare. It does not, while the queue is for the link. The danger is a wait that is not, as at a slow disk: a limit then sheds puts and shortens nothing. So each cut is a trial, and is undone if the waits stay.

## Checkpoints

The trace found refusals during checkpoints that came 15 to 26 s apart. The lab's `max_wal_size` is now 4 GB, except on small disks, and the manual advises on it. It was not timed by itself.
The limiter was left as it is. Its refusals in these runs came only while the processors were all taken.

## What stands in the way

A surge asks for more than the link carries, so a drain cannot end during one unless large writes are held. A hold of over 5 s outlasts these clients, whose writes then count as unserved.
The switch could instead wait for the surge to pass, but it cannot know that one will. Replicating by the journal sends [under two fifths of the bytes](timings-of-0.7.0.md#the-two-ways-of-replicating), and the manual now says when to choose it.
