# From a failover until every carried key is served

## The problem

It took [8.6 s after a stall, and 30 s after an outage](carried-puts.md#at-the-full-rate) of the standby's stores, for targets of 3 and 15. Under the rough load the report took up to 13 s on a busy host, for 3.
By py-spy, an auditor ran for under half of a failover and had no hot spot. So we timed each step's calls instead, in [short runs](carried-failover/short.py) at 2,000 writes a second. The machine had 32 cores and a load of 80 to 100.

| Seconds, one run each | Stall | Outage |
| --- | --- | --- |
| The command starts, and the seal is safe | 0.5 | 0.6 |
| Rows are taken from the journal | 0.1 | 6.7, for 56,000 |
| The puts that were in flight are decided and applied | 0.6 | 0.6 |
| Bodies are taken from the journal, and listed files are read | 1.5 | 19.3, for 53,000 pages and 3,100 files |
| The whole command | 3.3 | 27.6 |

**The roofline after an outage** is the stores'. With no clients, one Cassandra node took 4,400 to 7,400 bodies a second there, and Garage about 190 files. That is 7 to 12 s and 16 s, side by side, before any client's write.
But both stood idle for the 7 s of the promotion, and then had the backlog and the clients at once.

## The changes

| Change | What it gains by itself |
| --- | --- |
| The report [takes carried bodies from the journal](../src/siteswitch/recovery/report/carried.py) while it waits for the promotion. | In one run after an outage, 45% of the pages and 57% of the files were back before writes opened. |
| A promotion connects for parcels as it begins. It asks the witness about the puts in flight, and parcels have connections of their own. | That call fell from 0.28 s to between 0.13 and 0.19. Writes wait for it. |

Both together, alternating on a machine that ran nothing else. The checker does not judge these runs. The host starved the last one, which waited for 648 CPU-seconds where the others waited for 2 to 10.

| Seconds | Target | Before | After |
| --- | --- | --- | --- |
| All served after a stall | 3 | 1.67, 1.49, 1.49 | 1.34, 1.33, 2.94 |
| Its promotion | | 0.74, 0.62, 0.63 | 0.57, 0.57, 0.98 |
| All served after an outage | 15 | 18.6, 19.5, 20.9 | 13.8, 13.8, 22.0 |
| Its promotion | | 5.1, 5.5, 5.8 | 6.5, 6.3, 10.9 |

**After an outage, writes open about 1 s later,** since the bodies share the auditor and the machine with the rows. We took that for 5.7 s less of unavailable pages.
A body is also checked earlier than it was. A store that goes backwards meanwhile is still noticed, but a single body that vanishes is left to the comparison, as after any check.

One whole `bench carried --trouble outage` then passed the checker, with no put lost. At a load of over 100 it took 32 s.

The stall's 8.6 s had already gone on a quiet machine. It returns on a busy one, where the content's lane falls behind during the stall: one run trailed by 9 s, and took 10.4.

## Smaller batches in Cassandra: dropped

While that lane trailed, a batch of 24 bodies took 0.28 s, and [a node syncs a batch's bodies in turn](write-cost.md#batches-in-cassandra). So we guessed that smaller ones would go side by side.
In [batches.py](carried-failover/batches.py), five alternating runs at a load of 52 gave 4,400 to 7,400 bodies a second for 24, 5,400 to 9,200 for 8, and 4,200 to 10,300 for 4.
But in a stall with batches of 8, those bodies still took 0.25 s, and the lane trailed as before.

## The rough load: the report waits for the listed files

The report reads every file that its pages list, and under this load 70% of the pages list one to three. Each second of lag thus costs up to 2,500 reads from the blob store, beside the clients'.

| After a stall, at a load of over 90 | Keys examined | Examining them, s | Of that, reading listed files |
| --- | --- | --- | --- |
| One run | 2,225 | 3.2 | 3.2 |
| Another | 3,049 | 5.6 | 5.6 |

That is roughly 700 to 900 links a second. A busy host lengthens the lag and slows the reads, and the two multiply. We infer that this is why `bench emergency --load rough` reported in 2.9 s on a quiet host, and in 11.4 and 12.9 s on a busy one. We did not trace those runs.

[A variant](variants/trust-listed-files.patch) reads no file that its watermark vouches for, as the repair does. **We did not take it.** The report then omits a page whose older file has vanished, until the stores have been compared,
and `test_a_report_that_lists_a_page_for_its_file_lists_the_file_too` fails. Its one run examined 18,768 keys in 8.0 s, which compares with neither run above.
The report has since come to [read a sample of them](forty-cells-recovery.md#the-report), which keeps that test.

## Left

- A promotion reads the history of each put in flight with a query of its own. That and two other queries took 0.04 to 0.19 s.
- One auditor takes all of a cell's rows, at about 110 µs each. After an outage that is now half of the time.
- We did not profile the rough load's rejoin, nor a switch's pause.
