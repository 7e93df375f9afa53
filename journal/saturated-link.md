# Copies that probed a full link

With the witness dead, `saturated-link` had spikes of 0.2 to 0.6 s in page writes every few seconds, and sometimes missed its p99 of 400 ms
([checker.md](checker.md)). Latencies could not say why, on a machine whose own stalls are as long. So
[queue_trace.py](saturated-link/queue_trace.py) runs the drill on a link that notes, every 20 ms, how many connections have bytes queued, and whose.

## What filled the queue

Our own copies of files. PostgreSQL's stream and Cassandra's replication often had 0.5 to 1 MB queued, but on only one to five connections each.
Garage sends nothing between sites. The link is shared by connection. The journal needs about 60 of its 1,250 KB/s, so it is untouched up to about 20
busy connections, and starved beyond that. One spike, with each column's highest value in a fifth of a second:

| Seconds without the witness | Connections with a file queued | Journal queued, KB | Slowest page write, ms |
| --- | --- | --- | --- |
| 13.6 | 8 | 0 | 127 |
| 13.8 | 21 | 2 | 167 |
| 14.0 | 24 | 4 | 208 |
| 14.4 | 22 | 7 | 241 |
| 14.6 | 10 | 6 | 155 |
| 14.8 | 8 | 0 | 128 |

A log of the pacer's steps showed three faults.

1. **It probed until it did harm.** The limit rose by 5% a step until the journal trailed. That signal is nothing at all up to the edge, and comes
   a third of a second late. So the pacer went over the edge every few seconds.
2. **It grew while its copies were not on the link.** A copy kept its turn until it was stored. While the standby's Garage stalled, the link was idle and the
   limit rose, and then all those turns went to new fetches at once. Freezing that Garage for 3 s made a spike of 420 ms. The run that had 518 ms
   shared a disk that often stalled, so this may have been its cause. We never saw so high a p99 again.
3. **Pages and files shared one limit.** Pages cross on one connection, so a limit of 50 did no harm until files took it over.

## Options

Each row is one run, on a shared machine of 32 threads at load averages of 76 to 191, with the lab in memory unless it says otherwise. "Stalled" has the
standby's Garage frozen twice for 3 s. The first three figures are for the 20 s without the witness. The bytes queued are the ones to trust.

| Rule | Journal queued, p99, KB | Page writes' p99, ms | Link used, Mbit/s | Page writes' p99 with the witness, ms |
| --- | --- | --- | --- | --- |
| Before | 5.8 | 221 | 10.0 | 125 |
| | 5.8 | 292 | 9.7 | **405** |
| on disk | 6.4 | 285 | 10.0 | 196 |
| stalled | 13.8 | 381 | 9.9 | 124 |
| A: turns for fetches only, a limit for each store, and 5% only while fetches queue under 0.1 s, else 0.5%; stalled | 0.9 | 256 | 8.2 | 173 |
| B: as A, with 0.15 s and 1% | 4.4 | 243 | 9.5 | 261 |
| C: as B, and trailing must be seen twice | 7.1 | 306 | 10.0 | 204 |
| D: as C with 0.1 s, and no creeping for a minute after trailing | 9.3 | 382 | 8.8 | 330 |
| stalled | 1.1 | 224 | 8.9 | 203 |
| E: as D, and in that minute slow fetches lower the limit if no witness answers | 1.0 | 288 | 8.4 | **628** |
| F: as E, with 0.15 s beyond the latest round trip | 10.7 | 326 | 10.0 | 237 |
| stalled | 5.3 | 263 | 10.0 | 284 |
| **G: as F, with or without a witness** | 1.8 | 303 | 9.9 | **401** |
| | 1.3 | 180 | 9.8 | 208 |
| | 0.9 | 221 | 10.0 | 191 |
| on disk | 1.1 | 297 | 8.6 | **474** |
| stalled | 0.9 | 197 | 9.0 | 290 |

The runs in bold failed the drill, all while the witness was up and writes did not need this link. We looked into two. In both, writes took 0.5 to 0.9 s while at
most 2 KB of the journal was queued, at a time when the machine's processors were all taken. In the first run of D, writes took 196 ms even at the median.

- With 0.1 s the link was left a sixth empty, close to the 8 Mbit/s below which the drill shows nothing.
- Creeping by 1% still reached the edge every 9 s. It cannot simply go, or a store that is always slow would stay at 8 copies for good.
- We twice assumed that the pacer may be bold while a witness answers: once [earlier](congestion.md#the-two-stalls), and again in E and F. The witness
  may die when the limit is at the edge, and that was F's only spike on the link.
- Halving only once the last halving has taken effect was not built. The journal's queue takes longer to drain than the copies do, so a second would follow anyway.

## A late answer is not starvation

On a busy machine a far keeper answers late, with a newer tip, and that reads as trailing. Such samples were about one in twenty, and seldom two in a row. They held the limit at 4
to 20 on an idle link. Subtracting that sample's own round trip would remove the error, but on a link with one queue for all it would remove the signal too. So
the pacer asks again.

[wide_link.py](saturated-link/wide_link.py) copies 3,000 files over an idle link, from the auditors' start. Alternating on one lab, at load averages of 103 to
124, the old rule took 10.4, 15.5 and 12.2 s, and G took 11.9, 11.8 and 15.3 s. So this shows no cost, and no gain either.

## Left open

- While a witness answers, a process's first burst is not limited. It made the standby's journal trail by up to 0.65 s, once, until the limit had fallen.
- A journal that needs over about 100 KB/s starves before fetches look slow. On a narrow link, the first fault then remains.
- All of this is on the lab's link. None was measured through a router with a single queue.
