# The climb to full size

The target site has 40 cells. The plan was to pass the whole run on 4, then on about 10, before paying for 40. This page is about
the run itself, and about what four cells on real machines showed that no lab on one machine had.

## How a run is checked

400,000 reads a second for ten minutes are 240 million answers, over 440 million keys. The judge reads every key before a run and
keeps every call, and can do neither here.

| Option | Outcome |
| --- | --- |
| Readers check only that a body is whole and of its key | What 0.3.0 did. It passes a stale page and a deleted one. With edits over all keys, it would also pass any 404. |
| Readers apply the rules of freshness themselves | Designed, and dropped. It needs the epochs, the lost writes and the standby's right to trail, which is the judge written again. |
| **Readers pass what equals the newest acknowledged write, and hand the rest to the judge** | No rule is written twice, and no clocks are compared. |

Twice a second the benchmark tells each reader of the new writes, and takes its doubtful answers. Such a read was sent after the news before it
left the benchmark's machine, and had ended when the reader handed it over. Wider bounds can only excuse, so a read that is stale by less than the news's
delay passes. The writers' own reads, which are recorded exactly, cover that. A key that no run has written is taken to be as it was loaded.

## Lags on real machines

The rough load holds each store's traffic for 0.5 to 3 s at a time. 0.3.0 asked the user's hook to drop packets, which can stall but not lag, and misses the
auditors' own transfers, since those share a port with control traffic. The machines' kernels had no `netem` or `plug`. Another port for the other site would
do for all but Cassandra, whose peers all call one address. So nftables hands each connection from the other site to the lab's own link on that machine, with the gates
of the lab on one machine. It costs a Cassandra machine 2 to 3% of a core.

## What four cells showed, in order

Each cell has its full share: a million pages, 10 million files, 50 edits and 10,000 reads a second. The machines had one core and 4 GiB unless it says otherwise. Every figure is of one run.

| Seen | Cause | Mended by |
| --- | --- | --- |
| Filling would have taken half an hour. | Each Cassandra node gave under 1,000 pages a second from a cold disk, where 8,000 were needed. | Rendering the row and checking its digest ([held-pages](held-pages.md)) |
| Then the primary was the limit. | Each page was read twice, from 3 GB on a machine with less cache than that. | Taking half of the rows from the replica. Both sites then filled in about 4 minutes. |
| Processes said that they were ready with 55 to 85% of their share. | Their 30 s of patience added up over the whole fill. | Giving up only on a store that makes no progress |
| At 40,000 reads a second, 16,000 were answered, and 15 of 200 edits. | That, the next row, and readers that each called every web machine | |
| After a cold start the scrubber held every Cassandra node at 100% for over 12 minutes. | It ran unpaced, and one timeout began every cell's listing again. | [scrubber](scrubber.md) |
| Web machines with 100 to 320 answers of 404 a second fell over. | Under the rough load a twentieth of the hot keys are deleted at any moment, and each 404 was a miss. | Holding tombstones |
| Two cells missed nearly every read after a few minutes. | Valkey shared a machine with Garage, had 512 MB, and evicted the pointers. | A machine of its own |
| A rejoin after three minutes away was 40,000 keys behind after four more, and growing, so we stopped it. | A cold Cassandra on one core got each page as a hint and as a copy, and took about 200 a second. | Two cores, and no hints for the other site |

## The network is the roofline

scale.md's trial served 12,000 reads a second on such a machine, and we planned for 3,300 at 60% busy. The first probe saturated at 1,000.

| One web machine | Reads a second | Python's share of the core |
| --- | --- | --- |
| Idle | 0 | 0.08, and the machine is 0.16 to 0.25 busy |
| A bare uvloop server, under `wrk` with 200 connections | 13,800 | 0.15. The tunnel took 0.33 and the host 0.28. |
| Lorewiki, one held page, the same way | 5,500 | |
| The real mix, every reader calling every machine, scrubber at work | about 1,000 | 0.37 |
| Readers keep to a cell, scrubber off | 2,600 | 0.35 |
| One reader for each machine, in bursts 8 ms apart | 2,500 | 0.37 |

Python never got over 0.45 of the core. The rest went to the tunnel, the kernel and the host, at roughly 150 to 200 us for each burst to or from one peer and 30 us for each
packet in it (estimated from those shares). So what counts is how many peers a process talks to in a second, and a cold file, with its database and its Garage node, costs as much as many hits.
The same load took 0.19 of a core on one machine and 0.45 on another, so the slowest machine sets the site's p99.

Wrong guesses:

- We expected a reader for each machine, and its bursts, to gain as much again as keeping to a cell had. They gained nothing that we could measure: the 404s were the limit by then.
- We set every disk's read-ahead from 8 MB to 16 KB, as Cassandra advises. PostgreSQL's fill, which is nearly sequential, wants more: the runs use 256 KB there and 64 KB for Garage. No change was measured by itself.

## The second layout

We then gave Cassandra two cores, each cache a machine, and east's web machines two cores, and left west's at one so as to compare them. Several changes to the
product landed at the same time, so the rows below do not separate them.

| 40,000 reads a second at east alone, Zipf 0.8, no lags | p99 | Failed | Note |
| --- | --- | --- | --- |
| Beside 200 edits a second, minutes after the load | 470 ms | 1.7% | A reader had 100 connections to its web process, and slow files held them all. |
| 600 connections, no edits | 59 ms: pages 42, files 99 | none | The web machines used 0.8 to 1.15 of their two cores. |
| The same beside the edits | 99 ms: pages 45, files 235 | none | One primary's machine was full. |

In the whole run, each site took half of the reads. East's web machines were 0.91 of two cores busy, and west's 0.85 of one, the slowest of them full. That run's
p99 of 304 ms is probably west's, and the lag's: with west dead, east took twice its load at 181 ms.

Three of seven switches were refused, each because one guard's trial upload met a Garage node that was slow for a moment. A real upload would have gone to another node, and the trial now does too. The next five switches all went through.

The rejoin now ended, in 107 s. We changed the cores, the hints and the auditors' pace together, and cannot say which it needed.

[docs/scale.md](../docs/scale.md) has that run. Four cells miss their targets, so we did not go on to ten. What we would try next, in order:

1. Two cores for each primary and for every web machine. The primary's cold reads of files set the tail.
2. Decide whether a standby may serve the older version that it holds while a newer one's body is on its way. Without that, hot keys cannot meet the p99 there under the rough load.
3. Find the 6.7 s of the report and the 94 s of the repair, which a single machine does in 2 and 49 s for seven times the keys.
4. Five minutes for the comparison needs five or six Garage nodes a cell, or files that Garage does not keep inside its index.
