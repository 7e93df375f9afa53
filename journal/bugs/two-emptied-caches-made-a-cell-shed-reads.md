# Two cache nodes that were emptied in turn made a cell check every held page singly

**Found by** an independent check of the system at its limits.

**How it showed.** A cell's cache node and its spare were each frozen for a second. The cell then shed up to 30% of its reads, as it had at the full size. No log said that the nodes had been emptied.

**Cause.** An emptied node has lost its notices. With both gone, no page that listed a file could be renewed in a batch.

**Fix.** The renewal checks those pages' links by the records, in a batch for each shard, as filling does. It also takes the pages whose entries are there and whose links are in doubt, as after a failover's many notices. An auditor logs each emptying, and why.

**Cost.** None.

**Test.** `test_held_pages_are_renewed_with_their_files_in_batches_after_both_cache_nodes_were_emptied`, in tests/simulation/test_link_rule.py.
