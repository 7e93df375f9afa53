# What slowed the report and the rejoin of forty cells

## The problem

In [the thin cells' runs](full-size/second-climb.md), a carried failover's report of 485 keys took 11.4 s, the repair of 43,000 keys 92 s, and a rejoin's catching up 126 s with 27 s more at its end.
One full cell reports in 2.1 s and rejoins in 10. We read those runs' samples of `status`, and timed every call of eight cells on one machine with [cells.py](forty-cells-emergency/cells.py).
That machine's load average was between 50 and 180, so its counts are sound and its times are only signs.

## The report

We first guessed that it put back 70,000 carried bodies from the journal. It did not: rows and content trailed by under 2 s.
**One bare file had been stalled for 23 s.** It held one cell's watermark for blobs, and so the site's, from which every cell's window begins. So all 46,000 writes since then were read again, with each file that they list.

| Found | The change | What it gains by itself |
| --- | --- | --- |
| Bodies below their own store's watermark were read again. | 30 of each page are read, and all if one of those fails. | In the simulator, under half the reads for 200 pages. For the thin run, about 4,000 reads of content for 46,000 (computed). |
| So were listed files that no write in the window had touched. | The same sample | Likewise |
| Each cell read the other cells' recent files itself, 64 at once on new TLS connections. Those took over 0.2 s to open, so the small client took the store for silent. Nearly every read then went to the library's client, which had to be made and connected too. | Above three cells, a file's own auditor looks, once for all who ask. A caller that gets no answer looks for itself. | In cells.py, 2,992 small reads and 2,957 through the library became 127 calls. The step took 0.8 s for 4.9, and the report 2.2 s for 13.7, at loads of about 60 and 150. |
| An export asked every cell for a whole page, and kept a fortieth. | Each is asked for 1.3 times its share, and again only if that may not do. | Each line is read under twice. At forty cells, 57,000 lines were read six times (computed). |

**The price.** One body that vanishes below a watermark, in a window of more than 60, may now be missing from the complete report, and so may the rows that list it. The comparison of the stores adds them, as it always did for bodies below the window.

## Opening the writes

A promotion makes about 16 calls to its database in a row, and 25 when puts are carried, beside two or three round trips. No single one stood out, and we found nothing that grows with the cells.
The database is now asked about the early puts while a far keeper is asked for their parcels. That saves the shorter of the two, about 0.1 s (not timed apart).

## The repair

It did no work for other cells. Every cell logged its end at 92 s only because all take part in the last pass. Three quarters of the findings had ended after 44 s, on machines that were 85% busy, and the last 900 took 23 s.

45% of the findings were conflicts. Each cost an intent, a body under a new version, its removal, and the body again. A page of 20 findings or more now asks the database first if the key has been written since.
For 200 conflicts in the simulator that takes under 10 intents for 200, and 200 bodies for 400. [We had set that aside](forty-cells-emergency.md) since small scripts need a doomed replay in flight. They still have one.

## The catching up

`status` counts from the watermark, which stands still while older writes wait for newer ones. So 250,000 keys seemed to be stuck, while about 45 a second were being copied in each cell, on machines that were a quarter idle.
A cell's share of Cassandra was 40 looks at a time, one page after another, and copies in a window that stays at its narrowest of 10 while answers take 0.4 s.

| The change | What it gains by itself |
| --- | --- |
| A page of looks grows to four times its share while it takes under 1.5 s. | 800 writes with looks of 0.5 s, in the simulator: 6.1 s for 12.7. |
| While a site rejoins it has no client to give way to, so its narrowest window is 30. | Batches of 14 for 4, two at a time. In cells.py the window then stayed at its narrowest, so this sets the pace. It was not timed apart. |
| The last step waits for the journal as it was when the last finding ended, and not for the clients' writes since. | All 27 s of the carried run, whose repairs were two minutes old (by its record). Nothing where the repair ends last. |

[Copying unseen](variants/unseen-copies.patch) what the last look found mostly absent gave 4.6 s for those 6.1. An independent check showed that the watermark then passes a body that is there and garbled, since a plain put does not replace one. So we left it out.

**The roofline.** The old site's Cassandra took 39 cores in the rejoin and 22 without it, with 43 idle. So those machines could copy about three times as fast at best.

## One cell

We profiled `bench emergency` once, with 39,000 keys, at a load average over 100.

| Work | Found | The change |
| --- | --- | --- |
| The report | Python's profile is flat: 4 s in three processes, and no function of the harness over 0.1. PostgreSQL took 8 s, the live writes included. | A page whose lines are all new skips the search for each key's foremost finding. Recording 57,000 lines takes the server 1.7 to 2.2 s for 2.3 to 2.9, in nine alternating pairs. |
| Its export | By reading: each page was grouped, merged and encoded line by line in Python, and the writes were counted twice. | Those steps are skipped where they change nothing, and msgspec encodes. Not timed here. |
| The repair | The two Cassandras took 75 s of CPU and the harness 23. Files were being stored from 1.6 s until the end, at 9.2. | None. [One Garage node](bulk-repair.md#rooflines) needs 6 to 7 s for the full run's files alone, so the target of 8 s leaves about a second for all else. |
