# A full cell's comparison

## The problem

A failover's report is verified only once the new site's stores have been compared with its rows. The target is 5 minutes for a million pages and ten million files.
On real machines it had never ended in 600 s. [The scrubber's page](scrubber.md) has the earlier design: list the store into a set of hashes, then look each row up, then walk the rows that list keys.

## The roofline

Nothing but a look at every entry of the store's index shows a file that vanished a second before the failover. S3's cheapest look is a listing of 1,000 names a request.

| Part | Each | A cell |
| --- | --- | --- |
| Garage's three nodes, with files of 1 KiB | 63 us of processor time (measured here) | 630 core-seconds, and about twice that on the machines of the large runs |
| A page's latency there | 140 to 270 ms, and 46,000 names a second with 16 requests (run A) | **217 s, which is the floor** |
| The auditor's event loop, for a name and its row | 17 to 22 us (measured here) | 170 to 220 s |
| PostgreSQL's pages of rows | About 4 us, warm | 40 s |

So the listing leaves about 80 s for all else. The old design took the rows and the links after it, on the same core that had parsed it.

## The changes

[costs.py](quick-comparison/costs.py) takes the walks in one process, with 0.1 s added to each page. The machine's load average was 75 to 105 throughout, so compare the processor times and not the seconds. Each figure is one run.

| Change | What it gains by itself |
| --- | --- |
| The rows and their sample are read beside the listing, and each page's tokens are kept. A page with any difference is read again and judged as before, so this can only clear pages. | Of a million files, the time after the listing fell from 22.6 s to 3.7. |
| One pattern reads a page of XML, where the client library built objects. Any page that it does not wholly understand goes to the XML parser. | 33.4 us a file to 26.4, but the loop's own share rose from 22.0 to 24.3, since the library had parsed in its threads. |
| A token is the key's CRC-32 and the whole version, where it was a BLAKE2 of both. A short stored name gives that without being decoded. | 24.0 us on the loop to about 20. It is also stricter, since no two writes have one version. It takes 18 bytes, not 14. |
| Past 20 pages, two child processes turn pages into tokens. | About 20 us on the loop to 11.3, against 18.7 for the old code in the same minute. The work itself has only moved. |
| The walk through the links reads heads in one query, 10,000 at a time, and reads ahead. | 19 to 22 us a row to 14 to 16. Among 40 shards it makes a quarter of the calls (computed). |
| A listing that has been at its narrowest for 20 pages takes their time as its best. After a failover the pace no longer brakes a bucket as well. | Not measured on a store. In a test, pages that turn ten times slower no longer keep it at three requests. |
| After a failover it gives way to a repair for 0.2 s a page, not 2 s, though still for 2 s before each step. A shared Cassandra gets one request a cell, not 0.4. | Not measured. The old wait all but stopped it for the length of a rejoin. |

[tokens.py](quick-comparison/tokens.py) makes ten million with no store. Sorting them into buckets takes 0.6 us each, and looking them up 3.0, which both come after the listing. **The peak is 434 MiB,** where the old design held about 140.
Buckets of 19 bits in place of 16 saved 0.55 us for 60 MiB more, and were not kept.

On a lab of 400,000 files and 40,000 pages, ten planted losses were listed 13.5 s after the `failover` command, and the report was verified after 15.5 s.
A full cell should take 220 to 260 s to list and 60 to 100 s more (computed), **so the target is at best just met.** [The run at the full size](full-size/second-climb.md#the-full-size) did not get as far as measuring it.

## On a real cell

The first three changes ran on one full cell, whose auditor's machine had under half of its time. The content's names ended in 255 s, and the files' did not end in 600 s.

| Seen | Cause | Now |
| --- | --- | --- |
| The files' listing began again from nothing. | We infer that the rows' read-ahead timed out, and took the listing with it. The controller then waited for the other store before it asked again. | A fault only ends the read-ahead, and a long step that fails is asked for again at once. |
| Once that site was the standby, its copying of files fell three minutes behind. | The comparison held the auditor's event loop. | The child processes, a rest after each page of computing, and 2 s a page while one of the auditor's followers trails by 5 s. |
| The survivor shed half its reads for 23 s, soon after the listing had widened to 24. | Not proven. Its readers queue behind the pages. | 16 at most, and fewer once a page takes 1.8 times its best, not 2.4. |

A follower that is stuck for good now slows that standby's hurried comparison to 2 s a page.

## Options that were not built

| Option | Verdict |
| --- | --- |
| Compare before the failover, and afterwards only what has changed | No store says what it has lost. |
| Have PostgreSQL make the tokens | It has no CRC-32 before release 18, and a version alone does not tell another deployment's object from ours. |
| NumPy for the set | It would save most of 36 s, for a new dependency of every installation. |
| The whole comparison in a child process | It would free the loop entirely, but a shared listing, the stamps and the giving way all live in the auditor. |
| Walk the links beside the names, and again for the keys found missing | About 35 s (computed), for a second set of cursors. |

## What we got wrong

- We took the hand-over of ranges for the limit, since a million files never had more than 11 listings under way. In a model, the same rule keeps 18 to 21 of 24 busy at ten million, for five kinds of name, and coarser cuts only wasted pages.
- We expected a cheaper parse and hash to halve the loop's time. Nothing was left that took over a sixth of it, and only another process helped.
- The first version drew a second sample for each page that it read again, and so read nearly every file of a small site. It now tops the first up.
- A lone marker of the prefix's own folder made the new listing endless, as it once had the old. An independent check found that.
