# Proving a table plain

**The problem.** Every release has let an ordinary role run code as the harness, and an audit of 0.7.0 found eight more ways. The SQL ran with its own rights unless a list said that a table had code.
That list had to equal every way in which PostgreSQL reaches a function, and it rested on names and settings that callers control.

| Option | Verdict |
| --- | --- |
| Add the eight cases. | Each earlier round did that. |
| Confine every statement. | A confined read took 57 ms, against about 9 ms for all of a commit's SQL. It also closes neither the temporary type nor the stranger's schema. |
| Separate roles, so that PostgreSQL refuses whatever crosses the line. | The strongest, and [now due](#separating-the-roles). It needs a login for each owner, and placing would have to leave the transaction that moves the heads. Not built. |
| **List what is safe, and confine the rest.** | Chosen. A node, function or kind of relation that nobody thought of is now slow, and not a hole. |

A statement runs unconfined only on three proofs, which confining.sql states: the table is plain, its name means that table, and the text names nothing else of the application's.
The third came from reading the fix. SQL was made before its table was locked, so a type's name in it could pass to a domain meanwhile.

Reading it again with that in mind found four more ways, which have tests. A cast that was made after a check changed the meaning of the check's text. A type that a snapshot could not see was taken for a built-in one.
A column that had lost the name `to_json` became a call of that function. And confined code could rename its table before the harness enabled its triggers again.

## Locking a sequence

`LOCK` takes no sequence, and each function that reads one by its number takes the lock by which a commit finds the sequences that it has used. A query that nothing refers to is parsed, and so locks its relation, but is never planned.
`hold` uses that. A schema's renaming takes no lock on its relations. Having it lock them all would miss one that moved in meanwhile, and `code_lock` would make every insert hold up `CREATE INDEX CONCURRENTLY`. So it has a lock of its own.
The price is that any `ALTER SCHEMA` waits for each open transaction that has inserted into an adopted table with a sequence, and that inserts are confined meanwhile.

## One check at the end

keeping.sql looks at what a definition has left in the catalog, and not at what it said. It counts only rows that the transaction wrote, or a table that 0.7.0 let go wrong in two ways could not be put right in two steps.
The first form let an owner's `pg_restore --clean` drop the triggers. An independent check took that name, dropped one, and wrote past the guard, so now only a role with the harness's rights may.

## What it costs

The server's CPU time for each call, in ms, on PostgreSQL 18 with 20 adopted tables that have a serial key, an enum, two checks and an expression index. Two runs of each, side by side, at a load of about 70 on 32 cores.

| Call | 0.7.0 | Now |
| --- | --- | --- |
| An insert and the guard's calls, up to the seal | 9.6, 9.1 | 10.5, 9.4 |
| A read's check | 1.7, 1.7 | 1.5, 1.1 |
| Placing a transaction of one row at the standby | 22.9, 22.0 | 27.4, 26.5 |
| `ALTER TABLE` | 7.1, 6.9 | 9.7, 9.9 |
| `CREATE TEMP TABLE` | 8.6, 8.7 | 6.2, 7.6 |

The read's check does the same work as before, so that difference is noise.

## Separating the roles

An independent check of this design found [one more hole](bugs/range-function-ran-as-the-harness.md) within the hour. A list of what is safe fails less often than a list of what is not, but it still fails open when it is wrong.
So PostgreSQL itself should enforce the line. None of the following is built. [Deputies](deputies.md) are a simpler form of it, which is built and has not shipped.

**The rule.** Calls go only from the weaker role to the stronger. No statement that runs with the harness's rights names a relation or a type of the application's.

| Role | Has | Does |
| --- | --- | --- |
| The harness's | Its three schemas. It is no superuser once the event triggers exist, and no member of any owner. | Keeps heads, revisions and `pending`. Its SECURITY DEFINER functions take and return text, `jsonb` and numbers, and have no `EXECUTE`. |
| A deputy for each owner, which can log in | That owner's rights, and `SET` on `session_replication_role`. | Reads and places that owner's rows, sets its sequences and makes its triggers, on connections of the auditors and `adopt`. |
| The application's | What it has today. | Runs `capture`, and the reads at a commit, and hands the values up with the guard's proof. |

**What moves.**

- `capture` loses SECURITY DEFINER, and passes the rows' names to a function that only inserts into `pending`. A writer that may not read a whole row needs a reader that belongs to the table's owner, made by `adopt` and checked by keeping.sql as the triggers are.
- Placing leaves the transaction that moves the heads. That one lists the rows in `unplaced`, so the site shows a gap until the deputy has stored them and called back. A transaction with several owners' rows needs their deputies to commit together, or a gap that lasts until the last has. This is the hard part, and needs a model.
- The event triggers keep only their reads of the catalog. `follow_columns`, `expect_same_values` and the yielding of keys become functions of the owner's, which the triggers call with the caller's rights.
- The deputy's connections are not shared between owners, and are discarded after any code has run. The owner's code can set the replica's role there, which skips only its own tables' foreign keys, since siteswitch's triggers fire always.
- plain.sql, codeless.sql, `code_lock`, `name_lock` and `run_as` go.

**The upgrade step.** After `upgrade --finish`, a superuser runs the statements that `check` prints: make each deputy, and then revoke the owners from the harness's role. Until then both ways must work, chosen by whether the table's owner has a deputy.

**The test.** Run all of tests/adoption with a harness that has no right on anything of the application's. Fail any SECURITY DEFINER function that can reach an `EXECUTE`. Keep test_planted_code.py as it is.
