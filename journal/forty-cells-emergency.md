# The emergency of forty cells

## The problem

At the full size a power cut after a 30 s stall missed every target, though one cell on one machine meets most of them with as many lost keys.

| Seconds | Run B | Run C | Target |
| --- | --- | --- | --- |
| Puts open | 3.7 | 7.3 | 2 |
| The complete report | 15.6 | 17.4 | 5 |
| Rejoin and repair | 188 | Stopped, with 3,017 findings open after 166 | 30 |
| The comparison of the stores | Not in 120 | Not in 300 | 300 |

We guessed that one controller did too much for each key. It does not: each cell's auditor already promotes, reports and repairs its own. In run B the controller used 0.4 cores and no auditor more than 0.34.
**What grew was whatever forty auditors do at the same moment to something that they share,** and what a central process does once for each cell.

We read the runs' logs, their samples of `status` and run C's profiles. [cells.py](forty-cells-emergency/cells.py) runs eight cells on one machine, each with a whole cell's edits and forty cells' windows, and times every call.
Its one run before the changes met a load average of 90 to 180, so only its counts mean anything.

## The report

| Found | How | The change | What it gains by itself |
| --- | --- | --- | --- |
| The controller made 120 S3 clients on its event loop during the check. | 33 of 208 samples in run C's profile | The cell's auditor moves the watermarks, and beacons are read with the small client. | About 1.3 s of run C's check (profile). Run B had a third as many clients. |
| The scribe made them too, during the seal, and has long had no use for them. | 17% of its profile | It connects to the auditors instead. One that answers 0.2 s late is passed over. | About 1.3 s (profile) |
| Every cell's promotion and report read all cells' losses back from three keepers. | The code. The last window was read 2.5 s after writes opened in B, and 3 to 4 s in C. | A keeper [leaves the others' out](../src/siteswitch/journal/sieve.py). | A loss has 99 bytes, so 57,000 cost up to 450 MB, and now 11 (computed). Each auditor is spared up to 0.27 s of decoding. |
| The report read every lost row's body at a quorum, 40 at a time in each cell, only to say whether `stores` should name its store. | 765 requests for 7,400 lost rows, in cells.py | It reads 30 for each page and store, and all the others up to the last that it finds. | If no body arrived, about 2,400 reads for 41,000 (computed) |
| Checking the files that pages list made S3 clients for other cells' buckets. | 5% of an auditor's profile | The small client | About 0.25 s (profile) |

**The roofline.** Opening takes five round trips in a row, three for the seal and one each for the losses and the opening: 0.4 s, after 0.6 s for the command to start. A cell's 1,500 keys then cost its database about 0.1 s, at the
[measured prices](repairing.md), in some 25 calls that follow one another. At 20 ms a call on busy machines, that gives 1.5 s to open and 2.2 s to report.

| Not taken | Why |
| --- | --- |
| Name a lost row's body store by its watermark, with no read | A small report would be less exact, and costs nothing. |
| Have the keeper split each entry by cell | It would hold every loss decoded, or decode it again for each reader. A promotion's entries have one cell's losses, so it is enough to remember whose. |
| Filter the followers' reads too | One reader serves all of a process's lanes and cache nodes, whichever cells it has. They still read each loss once, after writes have opened. |

## The rejoin

It is two jobs, and the benchmark's figure is the slower. The old site had been away for 175 s in run B and 275 in C, since the run surveys the survivor and then restarts its machines.

| Seconds into the rejoin | Run B | Run C |
| --- | --- | --- |
| The first finding ends | 15 | 22 |
| The first pass has ended in nearly every cell; its share of the findings | 57; 47% | 65; 69% |
| The second pass begins | 98 | 135 |
| The old site's rows have caught up | 29 | About 80 |
| Its content has | 120 | 82% after 82 s |

| Found | The change | What it gains by itself |
| --- | --- | --- |
| Each auditor had up to 800 replays in flight, all at one Cassandra. They timed out, and clients' requests with them. | All cells share four cells' allowance: 48 each. | 1,920 in flight, for up to 32,000 |
| A timeout [raised ValueError](bugs/timed-out-request-raised-valueerror.md), and five cells began again. | Fixed | |
| Pages that waited for files had each auditor ask all forty databases four times a second. cells.py counted 25,645 such calls for 7,500 findings. | Every 2 s at forty cells | An eighth of those calls |
| No cell began its second pass until the slowest had ended its first. | A cell that has made headway goes on. | Up to 40 s in B, and 70 in C, for the other cells |
| No replay began until the old site had read the whole journal. | The state names the last entry with a loss, and that is enough. | It reads about a quarter of B's versions first, and a sixth of C's (computed). |
| A conflict made five calls of its own to its database. | They are batched. | For 200 conflicts in the simulator, 600 calls to read and copy rows became under 200. |
| Both controllers spent 60% of their time reading the backlog again. With one auditor silent, their own site's marks fell back to the journal's older ones, which passed for a rollback. | Only a fall in the same source counts. | |

**The roofline.** A cell's 1,100 replays, 48 at a time at 0.5 s each, take 12 s. So the findings can end within 30 s. **The old site cannot catch up in that time on those machines.**
Run C's lacked 500,000 bodies, each written to six replicas, since Cassandra sends a copy back. It stored about 7,000 a second, 2,000 of them new, which gives over a minute.

| Not taken | Why |
| --- | --- |
| Ask the database before replaying onto a changed key | Built, and [taken later](forty-cells-recovery.md#the-repair). 200 conflicts took no intent and 200 copies of a body, for 200 and 400. But eleven scripts of second faults need a doomed replay in flight, which it makes a narrow race, so the seeds would seldom reach that either. Only 17% of run C's findings were conflicts. |
| Render the old site's content from its own rows | It spares the link and the writer's reads, but not the six writes. One machine could not show what it gains. |
| Steer the replays by their latency | The old site's copies keep Cassandra at the very lateness at which they would yield. With a fixed allowance, the copies yield to them. |

## The comparison

Run B found its five planted files within 16 s. Its counts show that 90,000 of 400,000 pages had been replaced before their turn came, which takes about 95 s of edits. So we infer that it waited for Cassandra's listing.
A replica sends each listed body to the host that was asked, 2.7 MB for a page of names, and among forty hosts that was seldom a replica.

| The change | What it gains by itself |
| --- | --- |
| A page of Cassandra's names is asked of the host that holds them. | 2.7 GB a cell stays off the network (computed). |
| A bucket is listed by 3 to 16 requests: more while a page takes under 2.4 times its best. | In [a model of run A's Garage](forty-cells-emergency/listing.py), 38,000 names a second for 15,000. A store of two busy cores gets 5 at once, for 3. |
| The next pages of rows are read while one is compared. | Not measured |
| A walk takes longer pages while they have nothing for it. | Passing ten million files takes 500 calls for 4,000, in each of two walks. |
| The walk for unstamped files is skipped if the names' walk met none. | One of four walks through the rows |

We first just raised the pace from 3 to 16. It spaces requests by the time that earlier ones took, and 16 streams book their turns far ahead, so on the small store it swung between bursts and rests, and fell to 17,000 names a second from 57,000.
The listing now counts its own requests in flight.

**The roofline.** Ten million names take 260 s at that rate, before the pass over the rows. An auditor spends 14 µs on a listed name and about 7 on its row, which is 230 s of a core whose other duties take a quarter of it.
So running the rows beside the listing would still end after 300 s, and we did not build it. **A full cell should now take about seven minutes (computed), and still misses the target.** It needs the rows hashed in the database, or the listing in a process of its own.
