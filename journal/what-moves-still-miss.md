# What a move on one machine still misses

## The pause

[edges.py](the-drain/edges.py) sets each kind of write's last and first answers beside the scribes' logs. These are from six runs of `bench pause --switches 6 --pages 10000 --no-patroni`, three at `e0c9c319` and three
with [the changes to the drain](late-writes-in-a-drain.md), in turn on a 32-thread machine that ran nothing else. The host kept 29 and 32 CPU-seconds from the first pair, and at most 10 from the others. All passed, and no write went unserved.

| Milliseconds after the new epoch opens | A later switch, typically | The first switch, in the four quiet runs | The least |
| --- | --- | --- | --- |
| The old site answers its last page and its last file, and fences | -85 | -54 to -97 | -40 |
| It answers its last delete | -20 | -22 to 13 | 40 |
| The new site answers its first page | 130 | 168 to 228 | 80 |
| Its first file | 170 | 233 to 272 | 80 |
| Its first delete | 225 | 267 to 333 | 160 |
| The pause, which is the worst kind's gap | 270 | 330 to 355 | 120 |

The target is 200 ms for the median, and 300 for the worst. [Two later runs](timings-of-0.7.0.md#the-last-timings) had medians of 370 and 330. Files and deletes miss it about equally, so both would have to gain.

| Where the time goes | How much | What would remove it |
| --- | --- | --- |
| The last drain | 45 ms, of which 30 to 35 are the last file's copy. That was the slowest store in 32 of 36 switches, and rows in the others. | Storing a carried file before its outcome is known, or after the opening. The first leaves garbage for each withdrawn put, and the second changes what a switch proves. We built neither. |
| The burst | 50 ms for a page, and 65 for a delete. About 400 writes have waited, and all take each step together. | Answering a few first would shorten the gap, and no client's wait. We did not fit the code to that measure. |
| The burst's files | 40 ms more. About twenty reach one Garage node at once, and the fifth is answered some 50 ms after the first. | The same. A window would also slow a store that takes uploads side by side. |
| A cold site | 40 to 100 ms, in a first switch | See below. |

### The first switch

It was the worst in five of the six runs. The new site's first answers are late, and the fence and the last drain are as usual. So it is cold guards or stores, and not [a busy machine](first-switch.md#what-the-long-pauses-share), as we had concluded.
The earlier trial of warm connections ran on a starved host, and shows nothing. [A new one](variants/warm-at-the-roll-call.patch) has each guard open its connections, prepare its statements and read its sealing key at the switch's roll call.
**It has not been timed,** so it stays out. It can gain at most the difference above, which would bring the worst pause to about 0.3 s.

## The report

The target is 2.5 s for 57,000 keys read to the end, and [it took 3.4 to 4.3](timings-of-0.7.0.md#the-changes-to-the-report-and-the-repair-by-themselves).
This trace, by [timeline.py](promoting/timeline.py), is one run with half as many keys, at `e53c4d20`, on a machine with a load average of 55 to 66. So it shows the order of things better than their times.

| Seconds | What happens |
| --- | --- |
| 0 to 0.16 | The command starts. |
| to 0.85 | The seal and the promotion. The report's window is read meanwhile. |
| to 2.27 | Three processes examine seven pages each, six at a time. Their profile is flat: no function has 5% by itself. |
| to 2.50 | The watermarks move, the journal is told, and the command ends. |
| 0 to 0.27 | `report` starts. |
| to 0.75 | The totals, and the same again for the export. Each asks a quorum before and after, which is four round trips. Counting the writes takes 0.1 s. |
| to 1.25 | Six pages, at about 75 ms each. The database and the controller take turns. |

**About 1.8 s of that does not depend on the number of keys.** So the target leaves 0.7 s to examine and export 57,000, where examining alone [needs that much](bulk-repair.md#rooflines).

| Found | The change | What it gains by itself |
| --- | --- | --- |
| Each read that missed a body had its auditor ask the casebook whether the failover repairs at once. Those 290 calls waited 12 s in all, for the connections on which the report records its lines. | Reads that miss together share one call. | Five of six connections stay free. Not timed. |
| The export's database and its encoding took turns. | It reads the next page meanwhile. | We computed up to 0.3 s. With the next change, reading took 1.20 and 1.11 s, from 1.19 to 1.39 on another machine. |
| Every page was searched for characters to escape. | Not if it is plain ASCII. | 0.03 of the export's 0.33 s of CPU (profile) |

We expected about 3.1 s from these, and [measured 3.90 and 3.39](timings-of-0.7.0.md#the-last-timings), the first on a starved host. The report itself is no quicker, and the reading's gain is within the spread of the earlier runs.

| Not built | Why |
| --- | --- |
| Look for the bodies during the promotion | Up to 0.35 s. But one auditor would take that time from the promotion, for which writes wait, and a body that came meanwhile would be listed. |
| Let the export trust the totals' quorum | Two round trips. The export is a request of its own, and must not pass a restored database's lines for the whole. |
| More processes | The pages are shared among a site's auditors, of which this lab has two. A large site has one for each cell. |

## The repair

The target is 8 s, and it took about 12. The same run repaired its 28,869 keys in 8.5 s.

| Seconds | What happens |
| --- | --- |
| 0 to 0.6 | The command starts, the check, and the entry that lets the old site rejoin: four round trips. |
| to 1.5 | The first findings are read and looked for, and the old site's store, which has just started, gives the first files. |
| to 7.3 | Files are stored, with well over a hundred waiting throughout. The pages end at 6.4. The two Cassandras take 54 s of CPU, and the harness's auditors and controllers 17. |
| to 7.65 | Pages that wait for those files are looked at, four times a second. |
| to 8.5 | The last checks, the swap of findings, and the old site's watermarks: about eight round trips. |

So 2.7 s come before the first file and after the last. One Garage node [needs 6.1 to 7.2 s](bulk-repair.md#rooflines) for the full run's 3,000 files with nothing else to do, **and the two together exceed the target.**
Perhaps half a second of those round trips could go, each of which shows that the writer has not changed. We left them, and changed nothing. [The earlier attempts](forty-cells-recovery.md#one-cell) ended at the same store.
