# One bad shard must not cost the others their caches

## Problem

A cache node's watermark says that no deleted key is in it, and that none can be put back. So it waited until every shard had applied the delete. Readers remember at most 100,000 deletes, and believe no store that is behind the oldest. With one of forty shards dead, every cache would be lost after 17 minutes, and 400,000 reads a second would fall on the primaries. The simulator showed it, with that limit cut to five.

A rollback of one shard also began a new era in every reader, which checked the files of every held page again.

## Options

| Option | Verdict |
| --- | --- |
| Each node follows only its own cell's shard. | A node is also the spare for the next cell's keys, and without cells it holds every shard's. |
| Name the stragglers in the journal, and use no cache for their keys. | The dead shard's own held pages would stop being served. |
| Raise the readers' floor past the straggler. | A shard that only trails would fail its reads after seconds, where it now has 17 minutes. |
| Fill only from a database that has reached the node's watermark. | Wrong. A reader can fill between an eviction and the watermark's move. |
| The journal has `fills_from`, and no reader fills from a database below it. | Taken |

The scribe sets it to the lowest watermark of all shards but those that are silent for 10 s, or trail by 50,000 versions. A node passes a straggler only once every lease holder has heard that value. It evicts the straggler's undecided writes too, since it will not hear how they end. While all shards are well, it costs one number in the state.

For a rollback, a reader now doubts only the pages that list a key of that shard. With ten files to a page and forty cells, that is 22% of them (computed). A rollback leaves the state once it is mended, so the state keeps the latest such one, and a reader that missed it begins a new era as before.

## What is left

While a shard is dead, the journal is not collected, no superseded revision is retired, and each reader holds up to 100,000 deletes. If another database restarts meanwhile, the auditors step at their quick pace until the dead one is back.

## Tests

tests/simulation/test_one_bad_shard.py. Without the bar on filling, its second test serves a deleted key. None of this has run for an hour on real stores.
