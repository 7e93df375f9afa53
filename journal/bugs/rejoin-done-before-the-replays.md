# `rejoin` was `done` before the old site had the replays

**Found by** an independent check of lost writes, which saw it once. It was then shown in the simulator.

**How it showed.** The old site was lost just after it had been admitted. The rejoin ended `done`, though that site had none of the replayed writes.

**Cause.** The last step waited only for the shards that could be asked just then, and only for writes of its own run. A site that had fallen silent left it nothing to wait for. It did not wait for the old site's cache either.

**Fix.** A rejoin that had anything to repair waits until every shard of the old site holds the whole journal as it then stands, and otherwise ends `needs_attention`. It then gives the cache up to 3 s without headway to evict those keys.

**Cost.** Two more round trips, or 3 s if the old site's cache is down.

**Test.** `test_it_is_not_done_while_the_old_site_lacks_a_replay` in tests/simulation/test_rejoins.py.
