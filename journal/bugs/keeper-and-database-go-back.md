# A keeper that went back with its database was believed

**Found by** reasoning about [receipts](../receipts.md) and [old disks](../one-chain.md#an-old-disk), and then shown in the simulator.

**How it showed.** A keeper's disk and its site's database both came back as they were just after the other places last heard from them.

- At the old site, `rejoin` closed an acknowledged put's line as `removed`, and said that the put was never acknowledged.
- At the new site, with the witness cut off when the write was made, a failover said "complete, 0 keys" without an acknowledged write.

**Cause.** A keeper learnt that its disk was old only from what its peers had last heard of it, or from a database that was ahead of it.

**Fix.** A keeper records when its file was born, which no copying program can set. One that finds itself in another file vouches for no earlier receipt. It votes only once its peers could make up for anything that it has forgotten, or on the operator's `--confirm-down`, which marks the report incomplete.

**Cost.** A keeper whose folder is copied to another disk while a place is away waits for that place, or for `--confirm-down`. Its site's puts that were in flight before then need `--give-up-on`.

**What stays open.** A snapshot of the whole disk keeps the file's birth, and so do bytes that are written over the file itself. Every disk in all three places is then exactly as a power cut at that moment would have left it, so no rule can treat the two differently. Each rule that is right for the snapshot has a price when there is none:

| Rule | What it breaks |
| --- | --- |
| A keeper that has restarted vouches for no receipt | Every power cut under load ends in `--give-up-on`, for puts that nobody was promised. |
| Every keeper that restarts waits for a place that is away | A failover after the standby's keeper has restarted needs `--confirm-down`, and its report is incomplete, though there is a witness. |
| Acknowledge a put only once its outcome is safe | No promise that we could find. It closes the first case and does nothing for the second. It was [tried and not kept](../acknowledging-later.md). |

So never put a keeper's disk back from a snapshot: start it empty.

**Tests.** tests/simulation/test_old_disks.py has both cases, from a copy of the files and, expected to fail, from a snapshot. `test_a_journal_that_was_put_back_is_a_copy_but_one_that_was_moved_or_mended_is_not` in tests/journal/test_damage.py uses real files.
