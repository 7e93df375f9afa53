# The standby kept the row of an unanswered write that the writer had refused

**Found by** an independent check of the core, as a lead from reading the code. The simulator shows it.

**How it showed.** A write committed, its row reached the standby, and its guard got no answer. The writer's database was restored to the moment before the commit, which leaves no sign of a restore. The standby was cut off when the scribe asked it. The writer then served the older revision, while the standby answered "unavailable" after a put, and "not found" after a delete. No line named the key.

**Cause.** The scribe refused the write, and a refusal took no row out. Even a standby that answers may get the row a moment later.

**Fix.** A refusal that is decided across a restart of the database is also recorded as a loss that needs no finding. The other site takes the row out, or bars it if it comes later. No guard can acknowledge that write, since its outcome [is not a commit](../acknowledging-later.md).

| Other attempt | Result |
| --- | --- |
| List the put as `maybe_lost` if the standby is silent | Every crash of the writer's database while the standby is away would list its unanswered puts as `damage`. |
| Have the standby look for the rows of refused writes | Not built. It misses a row that arrives after the look. |
| Apply the loss at both sites, always | It brings back a deleted key. A site that goes on by itself applies every open delete, and may acknowledge a resend of it. If that site's history wins, the rejoin finds a delete that the loser calls lost, and sets it aside. If it loses, it follows the journal to the loss, and does the same. |
| The same, but not for a delete while the journal has a void range | That covers only a refusal that comes after the fork is known. |

So the site that refused records nothing, since it has no row. And a site does not undo a delete that was open when it went on by itself.

We first spared only deletes. An independent check showed that such a site can also acknowledge the resend of an open put, which the loss then destroyed. The rejoin now lists that put as lost and replays it, whichever history wins.

**Cost.** The standby keeps a released loss for each such write. If it later becomes the writer, a replay beneath that loss may end as a conflict.

**Backups and full copies** got round that fix in four ways. We had reasoned one, and the simulator showed them all, for a put and for a delete.

| Case | What was served | Fix |
| --- | --- | --- |
| The standby is restored to a backup with the row, and the journal has been collected. | The refused write, at the standby | The refuser keeps the version in the table `undone`, and a full copy takes those rows out. |
| The writer is restored again, to a backup with the row. | The refused write, at the writer | The refuser records the loss too, if it has the row or has gone backwards since. |
| The writer is refilled from a standby that has not applied the loss. | The same | The same |
| A full copy takes the row before the refusal. | Nothing, since the copy took only heads | For a head above the source's watermark, it takes the key's whole history. |

A full copy could instead drop whatever a whole source lacks. But a missing row is no proof: it may be the last copy of a damaged one. Nor can the refuser always record the loss, since it could then never take a rival history's delete.

A forced failover together with a second restore needed [one more fix](refused-delete-and-a-second-restore.md).

**Tests.** The last two in tests/simulation/test_replaced_databases.py, and tests/simulation/test_refused_rows.py.
