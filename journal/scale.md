# Growing to many machines

The goal was 40 million pages, 400 million files, 2,000 writes and 400,000 reads a second on up to 1,000 small machines, with a switch that
costs what it does on one. [The figures](#the-figures-of-030) are below. We reached the pages and the writes, and not the rest.

## Relays

With 12 holders a keeper already used 17 to 34% of a core ([read-leases.md](read-leases.md)), and each guard opened its own connections to each shard.

| Option | Outcome |
| --- | --- |
| Every guard asks every keeper | 100 holders took 0.69 of a keeper's core. At 1,000 the keepers were saturated, 462 holders lost their lease, and deletes took 2 s. |
| Renew less often | Not built. A delete waits for every holder to confirm, so this is paid for in each delete. |
| A pooler before each database | Not built. The harness sets session parameters, and a pooler does nothing for leases. |
| **A relay that holds a lease and sublets it** | 1,000 holders cost a keeper 0.26 of a core, and none lapsed. Deletes took 443 ms, against 226 with no extra holders. |

Two rules keep it safe. A relay confirms a delete only as far as its own guards have, and passes on only what is left of its lease. The
simulator removes each in turn, and sees a deleted page served. A relay answers its guards in rounds of 25 ms, which bounds their calls and adds
up to that much to a delete.

## Hot keys and dead cache nodes

A cache inside each web process would need its own evictions, and copies of a hot key on several cache nodes would multiply them. Neither was built. A guard
instead serves all who want one key from a single read, and nobody joins a read that has begun, so freshness needs no new argument. In the simulator,
2,000 reads of one key make under 100 cache calls. Our largest sites had 17 and 19 guards, about the threshold, so no real run tests it.

A dead cache node's reads fell on the database, and it held up the other nodes' evictions. Each key now has a spare node, and is evicted from
both. Guards use the spare only at a site with relays: release 0.1 evicts from the first node alone, and cannot read such a configuration.

## Loading

Through the cluster, twelve cores took 4,000 pages a second, so 40 million would take hours. Each Cassandra node now builds its own share as files
before it starts: 5.7 million pages in 150 to 220 s on one core. Drawing a page's words took 35 µs and rendering it 10, and all six copies do both, so the
prose now repeats after 100,000 pages. Rows go through the product's adapter, about 11,000 a second for each shard.

Files have no such path. A one-core Garage node took roughly 500 a second, so we asked for only 126,000, to end with the pages. Forty million
would take about a day on five nodes a site.

## Earlier runs, whose records were lost

A run on about 400 machines left nothing. Of one on 225 machines, with 40 million pages and 2,000 writes a second, only this note survives. Its commit (shortly before
`fd4677e`), its files and its layout are unknown, so the docs do not use it.

> Every promise passed. Planned pauses 0.34 to 0.59 s. A power cut with 77,089 keys behind: writes open in 2.3 s, the report in 9.8 s, the repair in 259 s.
> Only 24,000 reads a second at a p99 under 50 ms.

That is better than our run on 162 machines in every figure but the report. We cannot say how much is the 63 more machines and how much the code. One of those runs also
had a switch refused after a rejoin, because its first call went down a connection that had died unseen. Unused connections are now pinged.

## The rehearsal: 26 machines

Each site had 2 shards, 3 Cassandra nodes, 3 web machines and 4 others. Cassandra's machines were full at 2,000 reads a second, while Java was still compiling, and the web
machines at 10,000. So the large run gave Cassandra and the web the most machines.

The first fault came seven minutes late, and the benchmark switched back and forth meanwhile: 200 switches under load, with a median pause of 0.29 s and a worst of 0.48 s.
The next lost a shard of the target after the fence, and paused writes for 22 s until it was back. That is within `--max-pause-s`; lower it if
an abort suits you better.

Each lane reads the whole journal, so 16 shards with the default two slices would have made 160 readers. Sharded labs now have one slice. We did not measure two.

## The large run: 162 machines

We had about 20 minutes of 170 cores. Starting took six, and six machines never came, so six web machines took their roles.

- **The first try ended in its own warm-up.** It raised the reads until they fell behind, and at 40,000 a second a call to a reader timed out. The climb now stops at a p99 of 1 s.
  The second try left that climb out, to save time.
- **No rate held 50 ms.** Only 4,000 a second was tried, in the first 12 s of writes, so cold code may be part of it. But at 12,000 the p99 was still 100 to 150 ms four minutes later.
- **We sized it wrongly.** Eight times the rehearsal's load got seven times its Cassandra nodes, and those had already been full. With no slack, each switch drained for 6 to 13 s.
- **A retry storm.** Nine machines were lost, three of them Cassandra nodes at the writer. Writes came back to 1,900 a second, then fell to 150 as those nodes rejoined. All of that
  site's Cassandra nodes were busy and most dropped messages. The auditors logged timeouts, and their mark did not move for over 100 s, though the writes had ended. We stopped the reads, and it
  cleared in 20 s. Each of 16 lanes allowed itself 16 queries of 50 bodies, and one timeout makes a lane start its batch again. Hints were being replayed too, so the lanes may not be the whole cause.
- **The fix is unproven.** One process's lanes now share those 16 queries, which is a quarter of the load with four auditors. [digests.py](scale/digests.py) tries the same checks on one
  Cassandra node held to one core. It could not make anything time out: both forms took 0.5 to 0.6 s once warm, and the slowest read beside them took 0.09 to 0.19 s, against 0.21 to 0.28 s
  without the limit. The first, cold round had the limit and took 1.6 s. A lane should also keep what it has checked, and wait longer after a timeout. Both were [built later](congestion.md), when a slower node did show it.
- **The rejoin did not end.** After 101 s it was still in its first step, with content 7,683 keys behind for the last 50 and no client load. The machine time was used up, and we had not
  fetched the auditors' logs. We judged the record afterwards, without its closing reads.
- **The benchmark had a fault of its own.** It took a write from before the failover for the first one after it, and gave a negative time. The published figure is from the corrected code.

Next time: ask for spare machines, fetch logs all along, give shards replicas, and run the power cut before the fault that is likeliest to leave a mess.

## On one machine

Ten million whole pages would take over 100 GB in a lab, so [keys.py](scale/keys.py) pads with rows. A first run at 10,000 keys gave pauses of 0.25 to 0.32 s, a report in 1.6 s and a repair in 13.9 s;
the script then crashed in a forked worker, and we ran it all again. [figures.json](scale/figures.json) holds what [plots.py](scale/plots.py) draws.

## The figures of 0.3.0

| | Target | 26 machines | 162 machines | Met at 162 |
| --- | --- | --- | --- | --- |
| Pages, files | 40 million, 400 million | 4 million, 30,000 | 40 million, 126,000 | **not the files** |
| Time to load them | | 3 min 10 s | 4 min 12 s | |
| Writes a second | 2,000 | 250 | 2,000 | yes |
| Page write p50, p99 | | 115, 165 ms | 174, 553 ms | |
| Reads a second beside those, and p99 | 400,000, 50 ms | 3,000, 49 ms | 12,000, 215 ms; even 4,000 had 128 ms | **no** |
| Reads a second with no writes, and p99 | | 10,000, 140 ms | 16,000, 152 ms; 24,000, 1.1 s | |
| Planned pause in 5 switches: median, worst | 1 s | 0.27, 0.48 s | 0.84, 1.27 s | **4 of 5** |
| The whole command | | 1 to 2 s | 8 to 15 s | |
| Failed reads, failed writes in those switches | no failed read | 0, 0 | 719 of 910,000; 1,191 of 152,000 | **no** |
| Cores of a site's rows and content: steady, while switching | no stampede | 1.9, 1.9 | 10.3, 11.1 | **only on average:** one second's p99 was 4.5 s |
| Power cut after 30 s of lag: keys reported | | 7,873 | 66,964 | |
| Writes open | 5 s | 1.0 s | 2.8 s | yes |
| The complete report | 10 s | 2.2 s | 9.7 s | yes |
| Rejoin and repair | sites agree | 20 s, and they agree | not ended after 101 s | **not shown** |
| 5% of the machines lost in a switch | no promise broken | none | none | yes |
| Longest gap between writes then | | 22 s | 21 s | |
| Slowest write, slowest read then, failures included | | 16 s, 1.4 s | 16 s, 5.8 s | |

![Pause, report time and reads against data and machines, and each role's processor time and memory](scale/162-machines.png)

On 26 machines the checker passed every promise. On 162 it passed all but "the sites agree", which needs the repair to end.
Besides its record, the readers checked 3 million bodies and found none wrong.

### What went wrong on 162 machines

- **Reads were slow.** The caches were nearly cold, with 3 million reads over 40 million keys. The busiest Cassandra machines had
  no idle time, and the busiest web and relay machines little. At 32,000 reads a second, reads began to fail.
- **Losing a database and the scribe together stopped all writes.** The nine lost machines held the scribe and three shards with no replicas, and
  a new epoch needs every shard. The switch aborted. Give each shard a replica, under Patroni.
- **Then the auditors swamped Cassandra.** Three of its nodes were among the lost. Once they were back, the auditors' checks of 21,000 bodies
  timed out and began again. Under a tenth of the writes and about half of that site's reads succeeded. It lasted until
  the read load was stopped, a minute later. This release's auditors [slow down and keep their progress](../docs/development/internals.md#when-a-store-is-slow).
  **That is shown on one machine, and has not been run at this size.**
- **The rejoin stalled.** The returning site's content stayed 7,683 keys behind for the last 50 s. The cause is not known, and may be the same.
