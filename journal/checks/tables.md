# An independent check of adopted tables, migrations and restores

Three small labs were adopted by 0.6.0 and upgraded, to 1ac7eb44, c7b7d1be and d5795ac3. This page says what showed then.
None had a replica, so the fixes for deposed primaries were only read.

## What held

Four clients inserted numbered bills with deferred totals through the SQL gateway, and deleted them with cascades.
No run lost or revived a row, kept a refused insert, repeated a number, tore a transaction or left the sites different.

| Beside the load | Runs | Acknowledged commits |
| --- | --- | --- |
| `pg_restore` at the writer | 3 | 1,108 |
| `pg_restore` at the standby | 1 | 447 |
| The writer's database is killed | 1 | 130 |
| A switch | 1 | 276 |
| A failover and a rejoin | 2 | 800 |

Backfills, an undone migration, a failover just after a computed default, and `adopt --remove` held too.
70 unique violations were each answered within 0.62 s, some beside a large commit or with the standby cut off.

## Finds

| What | Cause | At d5795ac3 |
| --- | --- | --- |
| A role with no adopted table could not use `--migrations`. | The record of drafts wanted an owner. | Fixed |
| The standby could not copy `pg_sequences` into a table of its own. | Reading a sequence passed for drawing. | Fixed |
| Dropping a child table stopped every write to its parent. | The guard against missed cascades. | Only deletes are refused. |
| A failover served the drafts in a role's first table (K165). | The first fix above records nothing for that role. | Open |
| A tool that sets `application_name` got 57P01 (K182). | A migration is known only by that name. | Open |
| A migration replaced a generated column's function. A row written between its steps differed after a switch, and `audit` passed (K173). | Nothing compares generated values. | Open |
| After that migration, updating another column of an older row got 22000. 0.6.0 took it. | PostgreSQL keeps the old value. | The error gives the way out. |
| A column was added as generated, and lost its expression. After a failover, `adopt` spread a null over its value (K164). | The record of drafts skips generated columns. | Open |
| `SET TRANSACTION READ ONLY` after a write to a left-out table with a deferred trigger failed the commit. 0.6.0 took it. | The harness's trigger writes. | Open |
| At the standby, a temporary table made `LIKE` an adopted one could not draw its default id. 0.6.0 let it. | Only the writer may draw. | Open |

A table that had been dropped and made again under 0.6.0 stopped every session after the upgrade, until `adopt --remove`.

## Changed tests

It read the changes to existing checks from 7957b9a3 to d5795ac3, and in 5530ba0a, c3835c8e, b89fcc9a and 615d4510. These are easier:

| Test | How |
| --- | --- |
| `an_eviction_voids_what_a_reader_added_and_frees_no_lock` | It now misses the key first. An `add` with no miss is no longer voided. |
| The missed transaction in `test_transactions.py` | It expects the delete applied and the insert a conflict. It had expected neither applied. |
| The missed deletes in `test_losses.py` | A delete that a later row refers to had to stand. That is now an expected failure. |
| `list_a_file_whose_put_stays_in_doubt` | It uses a bare put and an emptied witness, and no longer an early put. |
| `test_random_conversations` | A refusal may take the place of a success. That is the fix, and has a test of its own. |
| `FOR_ANYONE` in `test_access.py` | It allows six more functions. |
| The killed warden in `test_warden.py` | It waits 3 s before the kill, and 20 s after. It had been an expected failure. |

`test_resends.py`, `test_audit.py`, `test_exactness.py` and the long outage in `test_rebooted_keepers.py` expect other answers, as exactly as before.
The simulated rows follow the SQL. Both changes to the judge are stricter, and the rest are at least as strict.

## Leads

- A failover just after an import's `setval` left the sequence at 2, beneath 50 imported numbers. The manual allows it. By its code, 0.6.0 passed such numbers.
- After a failover beside a computed default, `adopt` wrongly says that the primary key changed. Its advice is right.
- Not tried: K127 to K134 on replicas or files, and K197 to K200.
