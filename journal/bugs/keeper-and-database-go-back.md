# A keeper that went back with its database was believed

**Found by** reasoning about [receipts](../receipts.md) and [old disks](../one-chain.md#an-old-disk), and then shown in the simulator. The model found the third case.

**How it showed.** A keeper's disk and its site's database both came back from a snapshot, as they were just after the other places last heard from them.

- At the old site, `rejoin` closed an acknowledged put's line as `removed`, and said that the put was never acknowledged.
- At the new site, with the witness cut off when the write was made, a failover said "complete, 0 keys" without an acknowledged write.
- At the writer, with the standby cut off when the write was made and the witness down afterwards, the scribe took over by itself, and the write was gone with no line.
- At the new site, after a failover and with the witness down, the old writer's scribe reached the keeper, and went on as if there had been no move.

**Cause.** A snapshot leaves every disk exactly as a power cut would have. We took that to mean that no rule could be right in both histories. But a cautious answer is right in both.

**Fix.** A put is [acknowledged only once its outcome is safe](../acknowledging-later.md), which ends the first case. For the others, a keeper counts only on evidence that its disk is the latest. There are two kinds.

- **Its machine's memory.** After each sync, and before any reply, it writes its tick, promise and last version to a file in `/dev/shm`. That bookmark outlives the process, and no snapshot or backup of the disk has it.
- **Its peers.** With no bookmark, or a disk that is behind it, the keeper takes no entry and grants no lease until every quorum that needed it has answered. Keepers of its own place count only if they vote, since a whole place can go back at once.

Otherwise the operator must confirm that the silent place is down, and the report is then incomplete.

**A wrong guess.** Our first rule was content if both sites answered. With the fault `SNAPSHOT`, Spin refuted it in 15,247 states: the other site's keeper may have missed the same entries. That rule is now the model's `BOTH_SITES_VOUCH`.

**A second.** We then doubted every such keeper. An independent check crashed the new site's keeper in a switch while the witness was down, and the old site could not take the writes back: they stayed down for 70 s, until it forced them, against 1.3 s in 0.5.0. A writer that has run throughout needs no word for the standby's keeper, since its own database shows any write that the keepers lack. We exempted it if both sites answered, and let any scribe in office vouch for a keeper. That left the fourth case open.

**A third.** We thought that the only fix for the fourth case would stop both sites at any restart of a keeper during the witness's outage. We had asked what the *disks* can show, and forgotten that the machine has a memory.

**A fourth.** The first bookmark took a higher tick for a later disk. An independent check restored the earlier of two snapshots, and then the later, whose ticks were higher. A disk now draws a random lineage whenever its peers vouch for it, which the bookmark must match.

| Evidence weighed | What it covers | Why not |
| --- | --- | --- |
| The file's time of birth, which was built | A copy of the file | It misses a snapshot, and bytes written over the file. The bookmark covers all three, so it went. |
| A short gap, by the other site's clock | Restarts that are quicker than any failover | A failover takes half a second, so each would have to be slowed. |
| Databases that have not restarted | Any restart while both sites answer | It needs a new call and a watch on every shard, and shows nothing when the silent place is a site. |

**Cost.** With one keeper in a place, a *reboot* of its machine while another place is down stops reads and writes until that place is back, or until `failover --confirm-down`. `status` and `check` say so. A killed or restarted process costs nothing, as in 0.5.0. A sync gains one write to memory. The election lost its rules for restarted keepers.

**What stays.** A virtual machine that is rolled back together with its memory brings its bookmark along. Only its peers' ticks can show that.

**Tests.** tests/simulation/test_old_disks.py has the four cases, and the model's `OLD_DISK_TAKES_ENTRIES` the last. The last test of tests/journal/test_damage.py uses real files.
