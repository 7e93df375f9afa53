# A keeper that went back with its database was believed

**Found by** reasoning about [receipts](../receipts.md) and [old disks](../one-chain.md#an-old-disk), and then shown in the simulator. The model found the third case.

**How it showed.** A keeper's disk and its site's database both came back from a snapshot, as they were just after the other places last heard from them.

- At the old site, `rejoin` closed an acknowledged put's line as `removed`, and said that the put was never acknowledged.
- At the new site, with the witness cut off when the write was made, a failover said "complete, 0 keys" without an acknowledged write.
- At the writer, with the standby cut off when the write was made and the witness down afterwards, the scribe took over by itself, and the write was gone with no line.

**Cause.** A snapshot leaves every disk exactly as a power cut would have. We took that to mean that no rule could be right in both histories. But a cautious answer is right in both.

**Fix.** A put is [acknowledged only once its outcome is safe](../acknowledging-later.md), which ends the first case. And a keeper that restarted while a place was silent opens no epoch until that place answers, unless the operator confirms that it is down. The report is then incomplete.

A keeper also records when its file was born, and one that finds itself in a copy does not vote at all until its peers can make up for it.

**A wrong guess.** Our first rule was content if both sites answered. With the fault `SNAPSHOT`, Spin refuted it in 15,247 states: the other site's keeper may have missed the same entries. That rule is now the model's `BOTH_SITES_VOUCH`.

**A second.** We then doubted every such keeper. An independent check crashed the new site's keeper in a switch while the witness was down, and the old site could not take the writes back: they stayed down for 70 s, until it forced them, against 1.3 s in 0.5.0. A writer that has run throughout needs no word for the standby's keeper, since its own database shows any write that the keepers lack. It is now exempt if both sites answer.

**Cost.** With one keeper in a place, a reboot of the writer's keeper and scribe while the standby or the witness is down stops writes until that place is back, or until `failover --confirm-down`. Three keepers in a place vouch for each other.

**What stays open.** Such a keeper still takes entries from a scribe that is in office. If it has forgotten a promise, the witness is down, and the old writer was only cut off, that writer goes on as if there had been no failover or switch. The only fix is for the keeper to count for nothing until the silent place is back. Any restart of either site's keeper during the witness's outage would then stop reads and writes at both sites until an operator acted. That was not built, so still start a restored keeper empty.

**Tests.** tests/simulation/test_old_disks.py has the three cases. `test_a_keeper_that_has_forgotten_its_promise_does_not_revive_the_old_writer` is expected to fail. `test_a_journal_that_was_put_back_is_a_copy_but_one_that_was_moved_or_mended_is_not` in tests/journal/test_damage.py uses real files.
