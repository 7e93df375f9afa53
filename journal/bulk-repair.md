# A repair at the speed of the stores

The emergency had become slower than in 0.3.0 on every figure, and under the rough load its repair did not end in 130 s. [promoting/timeline.py](promoting/timeline.py) now times
every call of every node. Its `quick` is `bench emergency` without the readings of all keys, so it checks no answer. "Quiet" is a 32-thread machine that ran nothing else.
"Loaded" is one that other work kept at load averages of 100 to 190.

## The regression

| Figure | Cause |
| --- | --- |
| Writes opened after 1.12 s, not 0.90 | The promotion had moved from the scribe into an auditor, which also decoded the report's 60,000 intents meanwhile, in pages that did not yield. That is 0.35 s of CPU on the loaded machine. |
| The report took 2.8 s, not 2.5, and the repair 19.5, not 16.4 | The controller had stopped taking half a share, which left two cores of two and a half. Both auditors computed throughout. |

We read these from timelines, and did not bisect.

## Rooflines

| Work | Limit | Time |
| --- | --- | --- |
| Opening writes | Python's start (0.15 s) and five round trips: three to seal, one for the decisions, one for the first write | 0.55 s |
| The report's 57,000 lines | About 35 µs of Python and 45 µs of PostgreSQL each | 0.7 s on three cores |
| 54,000 pages | 400 µs in Cassandra at each site, and about 130 µs of Python | 2.5 s on three cores |
| 3,000 files of 16 KB, on the link | 48 MB at 1,000 Mbit/s | 0.4 s |
| **The same, into one Garage node** | 415 to 493 a second alone, with 16 to 512 at once ([refill.py](transfer/refill.py)) | **6.1 to 7.2 s** |

The costs for each key are estimates from profiles. The link is never the limit, and one Garage node is. A site of 40 cells has 75 files for each.

## Where a rough repair went

| Found | Change |
| --- | --- |
| Files went 50 to a page, each page by a new transfer with a window of 2 MiB, and each waited out a lag. | `bulk.py` hands missing bodies to the one transfer path, with rendering as its source. The pages share a window. |
| Each page of findings read every file that its pages listed, found it missing, and was left for another pass. That took a quarter of the time, and Garage's time too. | A page waits in memory until its files' findings have ended. Their watermark then vouches for them, so nothing is read. |
| A few lost writes made each page of findings wait for a lagged call to the old site's database. | Lost writes are a stream of their own. The old site's auditor sends the stranded rows, compressed. |
| The controller read the old site's watermarks from its stores, over cold and lagged connections: 4.5 s before anything began. | It asks that site's auditor, and each cell asks for itself. Only lost writes wait for the answer. |
| The scrubber listed the whole content store meanwhile. | Scrubbing and sweeping stand aside while a recovery makes headway. |

A body is put back before the old site has applied the tombstones, which departs from rule 19. It must match the digest in a row of the new site's, so the old site's past cannot matter.

| Considered | Verdict |
| --- | --- |
| Write each page without looking first | No. Looking for an absent body costs a tenth of a write, and Cassandra's hints bring some by themselves. |
| Do not read each page back | No. A plain write loses to an earlier removal, and only a read shows that. |
| Render as soon as the report is written | No. An operator reads the report and expects its keys as listed. `reconcile` does it on request, with no old site. |
| Have the controller say when all files are done | Not built. A cell that is down would hold up the others. A share gives up waiting once none of its files has ended for half the time that its own took, and a later pass does the rest. |
| Replay stranded writes before all are set aside | Not built. They are set aside in the order of versions, and findings go by key, so most pages would be done twice. |

**A wrong turn.** The first waiting room went over every waiting page four times a second, which took a quarter of an auditor's core. Each page now waits under one key.

**A hazard that the timeline showed.** A read that misses a file has it fetched, and 25 that take over 3 s condemn the store to a full check. Behind a repair's queue they easily could. Files with an open finding no longer count.

## The failover

- An auditor keeps the decoded pages above its site's watermarks, up to 150,000 writes. The promotion and the report start from those, so each write is decoded once, however many cells the auditor has.
  At full size, 40 auditors would otherwise each fetch 6 MB from the keepers just as writes are to open. It first reads on to the new epoch, which shows that nothing in memory was voided.
- Up to 4,000 losses wait to share a round trip with the last decisions.
- The controller's check uses what the keepers said a moment ago, since the scribe asks again. It asks afresh only to explain a refusal.
- Recording lines took turns under one lock, which only served to order their change numbers. Writers now go side by side, and a reader takes the lock for an instant.

## No cell waits for another

| Down | What happens |
| --- | --- |
| A shard of the old site | The others are repaired. The old site serves only when all its shards have caught up, since its standing is one. |
| A shard of the new site | The same, even if the failover's report still waits for it. The sites swap the other shards' findings. |
| Either, with `--give-up-on` | What the other shards have is taken first. |

Each auditor now has its own cells' duties, and calls only the two before it in the list: 80 calls among 40 auditors, where there were 1,560. Followers are still one for each store and slice. They share one reader, and slices are
what spreads a single cell over several auditors.

## Catching up

| Change | Gain |
| --- | --- |
| Only the newest body of a key is copied, once 1,000 wait | In the simulator, 12 copies for 200 writes. Little where keys are seldom written twice. |
| Plain rows enter PostgreSQL in one statement, in four parts by their locks | 88 to 91 µs of the server's time for a row of 2 KB, from 144 to 173. The parts no longer wait for each other. |
| Small pages go to Cassandra in one call for 24 | A task and a turn at the limiter less for each. Not measured alone. |
| The window holds two round trips | 100 MB under a lag of 4 s takes 16 s in the simulator, not 49. |

[We had dropped](catching-up.md#copying-only-the-newest-body-dropped) copying only the newest, because a watermark could pass a body that a page needs. An older body now stays in the backlog until the newer one's row and body are both here.
The newer one must have been written at the other site, since this site's own may yet be declared lost. If rows make no headway for 3 s, the older bodies are copied after all.

Rendering overdue content at the standby would spare the link, but content would then no longer trail when its link does. It stays an option.

Refilling 40,000 files of 1 KiB took 27.5 s from the store's start, which is 1,455 a second. The store alone took 1,568 just afterwards, and `rclone copy` 531 with 128 at once. The link carried 41 MB for 41 MB.
So the [earlier 47%](transfer.md#a-full-copy) came mostly of comparing two different loads on the machine. That is one run, with no live writes, at a load average of 30 to 40.

## A cold standby

On real machines, a site came back after 3 minutes with one-core Cassandras, which took about 200 pages a second. Its content was 40,000 keys behind after 5 minutes, and falling further behind. The logs were lost, so the cause below is from
reading the code, and a script in the simulator shows it.

Hints swamped the store, so every call was late, and the limiter fell to 50 bodies and a rest of 2 s. That was right for copies, but looks went the same way, at 20 a second. So the watermark could not even keep up with the live writes, however many
arrived. At a standby, looks for content now pass the limiter, one page at a time. Copies still give way, so the hints get ahead and little is sent twice.

| Considered | Verdict |
| --- | --- |
| Copy from the newest end, and meet the hints in the middle | Not built. With no hints the watermark would not move until the end. |
| Wait for hints, and copy nothing | No. They are throttled, expire, and go with their node. |
| Turn hints off for the other site | In the manual, for small nodes. The one-machine lab keeps them, since late hints are a hazard to test. |

[cold_standby.py](transfer/cold_standby.py) imitates it with a third of a core, and **did not reproduce the stall**. Before the change 7,263 keys took 52 s, and after it 10,152 took 79 s, in single runs on the loaded machine.
So the cause is likely, but not shown on real stores. We have no run with hints turned off.

## Results

| Seconds | Machine | Promoted | Report | Repair | Its pages | Its files |
| --- | --- | --- | --- | --- | --- | --- |
| Rough, before | Loaded | 1.71 | 4.6 | Over 130 | | |
| Rough, with the first waiting room | Loaded | 1.29 | 6.2 | Over 65, when we stopped it | 25 | |
| Standard, the same | Loaded | 1.07 | 3.4 | 16.1 | 15.0 | 13.6 |
| Standard, `0e82401` | Quiet | 0.69 | 2.63 | 11.3 | 7.5 | 10.3 |
| Rough, `0e82401` | Quiet | 0.73 | 2.93 | 49.0 | 15.5 | 47.0 |
| Heavy, `2858043`, under the checker | Loaded | Writes open at 0.94 | 2.11 | 11.9 | | |

`0e82401` is before the controller took a share again, and the quiet machine was not free for a later run, nor for alternating runs against 0.3.0. What stops each missed target:

- **The standard repair, 8 s.** Its files were stored from 1.9 to 10.3 s, at 360 a second, which is about 80% of what Garage takes alone.
- **The rough repair, 20 s.** Its files went at 70 a second. The lab used over 20 of the 32 threads before the clients, and Garage also had 100 uploads a second, their copying and the readers.
  On the loaded machine live uploads took 0.8 to 3 s meanwhile, so a wider window would only have taken from them.
- **The report, 2.5 s.** Each auditor used 2.5 to 3.1 s of CPU in those 2.6 and 2.9 s, the timing of its calls included.
- **Bytes, 1.15 times.** Files cross once. In the heavy repair Cassandra sent 68 MB of hints for pages that were being rendered, and 164 MB the other way, which is those pages and the live ones. No write stays in one site of a keyspace that spans both.
- **A switch from 30 s behind, 8 s.** It took 12.5 s at `0e82401` on the quiet machine, with 41 writes refused. Rows came last, at 8.4 s, which led to copying them in one statement. With that it took 23.5 s on the loaded one.
