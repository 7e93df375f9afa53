# A put that no site had held up the acknowledged writes beneath it

**Found by** an independent check of the upgrade.

**How it showed.** A put was in flight at a failover, and no keeper could vouch that it was never acknowledged, as after an upgrade or an emptied keeper. `rejoin` then did not replay the key's earlier, acknowledged write until `--give-up-on`.

**Cause.** A key's lost writes are settled from the newest down, and the repair stopped at the first that stayed open.

**Fix.** Once both sites have said that they lack its row, no repair can write it, so the repair goes on beneath it. Its own line stays open. Rows of adopted tables still wait, since they go with their transactions.

**Cost.** If that put does turn up later, from a backup, it is a conflict and is not replayed.

**Test.** `test_a_put_that_no_site_has_holds_up_no_replay_beneath_it` in tests/simulation/test_rejoins.py.
