# An independent check of access to adopted tables

It checked the fixes of [access.md](../access.md) at 6bbcaa53, and drafts of the change that runs an application's code as its owner (K153, K172, K173).
Every run used a real lab and no injected fault, but for a cut before each failover. This page says what showed then, not what is open now.

## What held

| Run | Result |
| --- | --- |
| 27 tables through the SQL gateway, as the owner, a least-privilege user and a pool with `SET ROLE`, with `--no-superuser` (draft) | 486 of 486 transactions, across a switch and a failover. The sites agreed after the rejoin. |
| The same, adopted by 0.6.0 and upgraded (draft) | 81 of the first 162 were refused, within 7 s of a `check` that passed, until the schema was upgraded. After a switch, 162 of 162. |
| The Django example, as a user who owns no table | Rows, uploads and a deleted file, across a switch and a failover. So did a `migrate` with nothing to do. |

The tables had forced row security, triggers, generated columns, domains, composite types and indexes on functions.

## Finds

| Where | What | Cause |
| --- | --- | --- |
| 6bbcaa53 | A login with no grant ran its code as the harness, and read a hidden row. The draft stops it. | `capture` accepted a temporary table, and called its key's cast. |
| 6bbcaa53 | A read-only backup role deleted a file at both sites. | With `BYPASSRLS` it reads the secret from which proofs are made. |
| 6bbcaa53 | After a switch, a tenant saw another's rows. | Neither a policy's functions nor a table's owner were compared. |
| Draft | One table's owner read another table's keys at the standby. | There, confined code has the harness as its `session_user`. |
| Draft | Of six schemas that worked in 0.6.0, three stopped the standby and three refused inserts. | The owner lacked a right or met row security, or the writer's trial made wrong SQL. |
| 0.6.0 and draft | A check on a custom setting stopped the standby. | The writer's trial still saw the session's setting. |

A later draft mended the last, and three of the six. In the other three the owner may not use a function or a type. `adopt` refuses those,
and after an upgrade `check` names them, while they still fail.
The last draft also refused to adopt the sites that differed, and hid the keys. The backup role could still delete a file, and the manual warned of its secret.

In the first draft, a one-row commit to a table with an index on the application's function took 97 ms and 39 kB of WAL, against 52 ms and 2.5 kB without.
The times are medians of 60, on a busy machine.

## Changed tests

`test_exactness.py` makes the same damage by another means, and `test_placing.py` matches the same call with one more argument. Both assert what they did.

## Leads

- The upgrade deadlocked seven times in one run, with an audit beside it. It still ended.
- The guard's secret never changes, so an old dump and any login may be enough to make a proof.
- `BYPASSRLS` and membership of roles are not compared between the sites.
- Not tried: PgBouncer, a data migration by a user who owns no table, and keeping a conflict's row in a confined table.
