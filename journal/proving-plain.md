# Proving a table plain

**The problem.** Every release has let an ordinary role run code as the harness, and an audit of 0.7.0 found eight more ways. The SQL ran with its own rights unless a list said that a table had code.
That list had to equal every way in which PostgreSQL reaches a function, and it rested on names and settings that callers control.

| Option | Verdict |
| --- | --- |
| Add the eight cases. | Each earlier round did that. |
| Confine every statement. | A confined read took 57 ms, against about 9 ms for all of a commit's SQL. It also closes neither the temporary type nor the stranger's schema. |
| Separate roles, so that PostgreSQL refuses whatever crosses the line. | The strongest, and the next step if one more hole is found. It needs a login for each owner, and placing would have to leave the transaction that moves the heads. Not built. |
| **List what is safe, and confine the rest.** | Chosen. A node, function or kind of relation that nobody thought of is now slow, and not a hole. |

A statement runs unconfined only on three proofs, which confining.sql states: the table is plain, its name means that table, and the text names nothing else of the application's.
The third came from reading the fix. SQL was made before its table was locked, so a type's name in it could pass to a domain meanwhile.

Reading it again with that in mind found four more ways, which have tests. A cast that was made after a check changed the meaning of the check's text. A type that a snapshot could not see was taken for a built-in one.
A column that had lost the name `to_json` became a call of that function. And confined code could rename its table before the harness enabled its triggers again.

## Locking a sequence

`LOCK` takes no sequence, and each function that reads one by its number takes the lock by which a commit finds the sequences that it has used. A query that nothing refers to is parsed, and so locks its relation, but is never planned.
`hold` uses that. A schema's renaming takes no lock on its relations. Having it lock them all would miss one that moved in meanwhile, and `code_lock` would make every insert hold up `CREATE INDEX CONCURRENTLY`. So it has a lock of its own.

## One check at the end

keeping.sql looks at what a definition has left in the catalog, and not at what it said. It counts only rows that the transaction wrote, or a table that 0.7.0 let go wrong in two ways could not be put right in two steps.
An owner's `pg_restore --clean` may still drop the triggers. Anyone can pass for it, but cannot make them again, so the table takes no commit and `check` names it.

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
