# An independent check of the operator's tools

It checked commit 1ea94e25, on small labs with a witness and one controller at each site.

## Finds

Each showed in at least two runs, and not in one without its trigger. Only the third was also tried on 0.6.0.

| Trigger | What happens | Cause |
| --- | --- | --- |
| The writer is restored from a dump that predates a foreign key (K196). | It acknowledges a delete that does not cascade. Both sites serve the children, `damage` is empty, and the migration fails when run again. | The runbook says that nothing is served after any such change. The code covers only rewrites, and dropped or renamed columns. |
| The runbook's "first drop the application's tables that the dump lacks", at the writer (K196). | A parent's delete is acknowledged before the restore. Its children come back from the other site, and `check` passes. | An adopted table that is merely gone stops no commit. |
| `pg_restore` loads an unrelated table while a migration awaits its `adopt`. | The guard refuses, and says that the database does not answer. 0.6.0 goes on. | Any `pg_restore` and any changed table count as half a restore. |
| A dump from before the install is restored at the writer (K197). | A transaction with no `expect_read` copies a deleted row into another adopted table, at both sites. The advised `adopt` also needs `--overwrite-standby`. | Only commits that touch the remade table are refused. |
| The old site returns while the new writer's database is down (K201). | Its `/api/status` has 0 open findings, and one is open. The command asks the writer, and gives null. | A ping stands for having the writer's records. |
| A rehearsal's controller freezes in a `pause` hook (K208). | `resume` runs after 2 s, and `pause` ends after 7 s. No other `resume` comes until the thaw at 45 s. | The other site resumes at once, and only once. |
| In a switch's pause, the target's database dies and its controller restarts (K207). | No `resume` in 75 s, with `--max-pause-s 20`. | That controller cannot read the operation, but answers the other site's pings. |

## What held

Each ran once.

- The upgrade from 0.6.0, both at rest and after a failover with a lost file and a conflict.
- At each site, the runbook's restore of a dump from 0.6.0, and of one from before the install.
- The hooks' `writer` in a failover, a refused one and going on alone. `resume` when only the target's database dies, or a switch's controller freezes.
- `report`, `conflicts` and `history` at a site that is cut off.
- The four scripts of K203, K209 and K212, and the seven cases of the test of `patroni-clone.sh`.

## Changed tests

Eleven files of tests changed since 0.6.0, and none lost or loosened an assertion. `test_upgrade.py` has its own list of releases, which lacks 0.6.0.

## Not tried

Patroni, several shards, two controllers at a site, a role that is no superuser, a restore that breaks off, K204 to K206 and K210. At a writer with a remade table, a refused switch advises `adopt --remove`, which may release the stale rows.
