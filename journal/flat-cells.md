# A cell's work, whatever the number of cells

## The problem

A study of the full size named the steps in which each cell's work grew with the number of cells. The largest was that every auditor read and decoded every cell's records, which was 2.2 GB in run C's rejoin (computed).

[test_cell_costs.py](../tests/simulation/test_cell_costs.py) gives each simulated cell the same ten edits in each phase, with nothing carried, and counts what auditors do. Run as a script, it prints these figures for each cell.
The first of each pair is at `185e0232` and the second at `d2874237`, which has other changes too. The older code was not run at 120.

| Shards | 1 | 8 | 40 | 120 |
| --- | --- | --- | --- | --- |
| Records read for the edits | 20; 20 | 160; 40 | 800; 40 | 40 |
| In a failover | 20; 32 | 231; 44 | 1,041; 46 | 55 |
| In a rejoin | 116; 116 | 748; 177 | 4,250; 182 | 170 |
| Notices posted in a failover | | 15; 7 | 47; 8 | 8 |
| All calls in a switch | 288; 282 | 341; 307 | 274; 271 | 249 |
| In a failover | 117; 144 | 131; 223 | 276; 239 | 124 |
| In a rejoin | 1,038; 1,338 | 1,126; 1,631 | 1,506; 1,804 | 2,246 |
| The rejoin's seconds | 2.5; 4.1 | 2.7; 4.2 | 4.3; 5.9 | 7.0 |

A failover's calls vary with whether the comparison began before it ended. The 1.5 s that every rejoin has gained came with `7ce600c7`, before any change on this page.
**A rejoin still grows.** Its calls a second stay near 320, but it lasts longer, and its listings are all to all. Both are explained below.

## The journal

| Option | Verdict |
| --- | --- |
| The scribe packs each entry by cell | A new stored format, and more work for the one process that every write waits for. |
| The keeper filters each read | It would decode an entry once for each reader. |
| **The keeper splits each entry once, and keeps the parts** | Chosen. At 2,000 edits a second and 14 readers it takes 2% of a core, and a reader gets 5% of the bytes. |

An outcome names only a version, so the keeper remembers each intent's cell until its outcome comes. One whose intent it has not seen goes to all. It keeps 48 MiB of parts, and sends anything older whole, so a reader that is far behind never costs it a second decoding.

That makes the sieve safe to be wrong in one direction only. So the reader's ledger ignores other cells' intents itself: a keeper may send one whole and then leave out its outcome, which would have held the watermark for ever.
An auditor reads two cells, since its cache node is the spare for the cell before. One that stands in for a colleague opens a second reader, which takes all. So does one whose cache nodes are not divided by shard.

## The other steps

| Step | Now |
| --- | --- |
| Each cell posted its notices at every cache node, on connections made in mid-failover. | Past four nodes, one auditor joins them and posts for all. The caller posts wherever it is not told that they came. |
| A full copy had each cell distrust every cache node, one after another. | Only its own keys' nodes, together. |
| A rejoin took the cells one at a time in five steps of `rivals.py`, each with calls across the link. | Side by side. |
| A controller counted the links of all shards. | [Each auditor counts its own.](listing-rows.md) |

## What still grows

| Step | Why it stays |
| --- | --- |
| Each cell asks every other for its share of a shared store's listing. | Its bytes are constant, and a full cell's comparison makes some 15,000 other calls (computed). Two levels of exchange would save 28 of 40, for a second protocol. |
| A repaired page waits for files in other cells, and asks each of those. | Pages list files anywhere. The rounds are spaced so that the calls a second stay constant up to 60 cells, which adds up to 3 s to a rejoin. |
| A guard that names no cell makes a trial write in every cell before a switch. | We [shared those out](variants/shared-trial-writes.patch) among guards with one configuration. An independent check then showed that a cell which took no write was reported by only some guards, so that a switch no longer went back. The trial reads would have stayed, too. Guards that name their cell are not affected. |

On forty real cells, the repair of 40,680 lost writes took 92 s in every cell alike, on machines that were 85% busy. No step above explains that, and we have not profiled it.
