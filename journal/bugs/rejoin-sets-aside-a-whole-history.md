# A rejoined site answered 404 for old keys until they were replayed

**Found by** seed 4293 of the simulator with `--lose-data`, the only failure among 244 fresh seeds, at `a13935e`. Seed 7043, with `--carry some` too, gave the same answer after a restored standby had taken over. It has not been shown on real stores.

**How it showed.** The writer's database was restored from a backup older than the journal, and the writer went on alone. After the other site had been admitted again, both answered 404 for pages that they had served before, until the replay some 4 s later.
A script showed a second form: a key that the backup did have was served at the backup's revision, though a later one had been acknowledged and was not listed.

**Cause.** The failover declares lost each write in the journal that the backup lacks. The revision beneath such a write was older than the journal and newer than the backup, so only the other site had ever kept it, and that had collected it.
The rejoin returns collected revisions from the writer, and took it for granted that the writer has them. The writer was then copied in full from the other site, so neither had.

**Fix.** The rejoin looks whether each of the writer's shards is whole, in one life, before and after it returns the revisions. For any other shard, and for all if both sites may have collected too much, the journal's state records the present version in `collected`. Every reader hears of that before the other site is admitted, and so before the full copy begins.

At both sites a key of such a shard is then unavailable if its head lies beneath a loss from before that version, until its lost puts have ended. So are listings of its kind, and conditional writes to it. A cell's process does not fill itself with it.
The readers stop asking once a `reconcile` or a `rejoin` ends with no finding open and both sites hold the repairs. The version stays, and counts again whenever a restored site takes over, since its backup may lack the replays.

| Other way | Why not |
| --- | --- |
| Keep `overcollected` until the repair ends, which was our first guess | It marks only the old site, and the writer answered 404 too. Every forced failover sets it, so each would refuse listings throughout its repair. It also says nothing of the backup's older revision. |
| Admit the other site only after the replays | The replays need the writer's full copy, which needs a member. |
| Always answer 503 beneath an open loss | Every miss would cost a query, and no absence could be held in memory. |
| Declare nothing lost in a shard that waits for a full copy anyway | Not built. The report must list those writes while the other site is away, and the repair knows no way to take a loss back. |

**Cost.** Nothing unless it has happened. Then each read of those shards that the process does not hold costs one more query, until the repair has ended. If the auditors end the last finding by themselves, that lasts until the next `reconcile`.

**Test.** tests/simulation/test_collected_revisions.py holds the replays back, and reads at both sites: at once, under a new scribe, after both sites have restarted, after a second failover, and after a second restore that loses the replays. All five fail without the fix.
