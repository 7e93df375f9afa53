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

The target is 200 ms for the median, and 300 for the worst. Files and deletes miss it about equally, so both would have to gain.

| Where the time goes | How much | What would remove it |
| --- | --- | --- |
| The last drain | 45 ms, of which 30 to 35 are the last file's copy. That was the slowest store in 32 of 36 switches, and rows in the others. | Storing a carried file before its outcome is known, or after the opening. The first leaves garbage for each withdrawn put, and the second changes what a switch proves. We built neither. |
| The burst | 50 ms for a page, and 65 for a delete. About 400 writes have waited, and all take each step together. | Answering a few first would shorten the gap, and no client's wait. We did not fit the code to that measure. |
| The burst's files | 40 ms more. About twenty reach one Garage node at once, and the fifth is answered some 50 ms after the first. | The same. A window would also slow a store that takes uploads side by side. |
| A cold site | 40 to 100 ms, in a first switch | See below. |
