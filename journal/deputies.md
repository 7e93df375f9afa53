# Deputies: every statement runs as its table's owner

**This is built, and has not shipped.** An independent check of the first build [found a new way to the harness's rights, and two regressions](#what-an-independent-check-found), so the release still has [the list](proving-plain.md). The files and tests that this page names belong to that build, which is kept as [a patch](variants/deputies.patch) on `8fd48c0b`.

**The problem.** The harness ran a statement on an application's table with its own rights if [a list](proving-plain.md) said that the table had no code. Each audit found that list wrong, the last one [within the hour](bugs/range-function-ran-as-the-harness.md).
We wanted no list: every such statement runs as the table's owner, and a harness with no right on the table shows that none is left over.

## How to become the owner

| Option | Verdict |
| --- | --- |
| A login for each owner, as [first sketched](proving-plain.md#separating-the-roles). | Placing would leave the transaction that moves the heads, and several owners' rows would need one commit on several connections. That is a new protocol, with new passwords. Not built. |
| `SET ROLE`. | The code can `RESET ROLE`, and a SECURITY DEFINER function may not run it. |
| Confine every statement as before, in a function that is made and dropped each time. | A commit to a table with code took 72 to 82 ms of the server's time, against 17 to 20. |
| A function of a rightless role. | A table's checks and triggers need their owner's rights, and a role must be made, and restored, outside the database. Not built. |
| **A lasting SECURITY DEFINER function for each owner: its deputy.** | Chosen. It needs no new role, no superuser and no change to the protocol. |

[The first design](confining.md) had turned the last one down, since an owner can alter its own function. It turns out that it can hardly do so:

- To name the function takes USAGE on its schema, and to replace its body takes CREATE. The owner has neither.
- `pg_read_all_data` gives USAGE on every schema, so such an owner can make it SECURITY INVOKER. But the body, which it cannot replace, first checks that it runs as the role for which the harness has written an errand. That also keeps others from calling it.
- It could still move the function to a schema of its own, and replace it there just as it is called. The event trigger refuses that, and every other change.

Each deputy has a schema of its own, with a random name, and depends on nothing. In `siteswitch_tables` it would make `pg_restore --clean` of an earlier dump fail, and two transactions that made one would wait for each other.

## What the code can leave behind

SECURITY DEFINER only fixes the role. The code can still leave a setting, a held cursor, a deferred trigger or a prepared statement under the name of one of the driver's, and the harness would then run it.
PostgreSQL refuses or undoes all of those in a security-restricted operation, but SQL has no statement that only begins one.

| Way in | Verdict |
| --- | --- |
| Undo each by hand. | That is another list, and SQL cannot see a queued trigger. |
| Fill a materialized view, as before. | It makes a file and rows of the catalog for each statement. |
| `ANALYZE`, or `brin_summarize_range`, on a table with an expression index. | Their lock conflicts with itself, so all sessions would take turns. Not built. |
| **`CREATE INDEX IF NOT EXISTS` with a name that is taken.** | Chosen for all that must last, and for each read of a table in a session with the harness's rights. PostgreSQL evaluates the predicate in such an operation, finds the name, and writes nothing. Its lock is shared. |
| **A block that is rolled back.** | Chosen for sequences, and for reads in an application's session, since it fires no event trigger. A prepared statement outlasts it. |

The door relies on PostgreSQL evaluating the predicate exactly once. If a later version did not, the errand would fail, and would not run unconfined: its order is read from a cursor, and its result comes back in one.

## What had to change with it

- **A statement names one relation.** A foreign key's child and parent may have different owners, and the one's index would run as the other. So referring.sql reads each by itself, and passes the key's values between them.
- **Sequences, locks and triggers** go through the deputy too, though they reach no code that we know of. Otherwise the harness would need the owner's rights, and no test could show that it uses none.
- **The table may change hands** while the deputy waits for its lock, so the deputy checks the owner afterwards.
- **A table that forces row security,** or whose owner has revoked its own rights, is still reached through a view that lends the harness's rights for one statement.
- `code_lock`, the guard's extra calls under REPEATABLE READ, and the lists of plain tables and types are gone. `is_code` stays, but only says which values depend on settings.

## The evidence

The stores' tests give the harness the owner's role `WITH INHERIT FALSE`. Where it is no superuser, PostgreSQL then refuses any statement of its own on the application's tables and sequences.
test_planted_code.py passes so on 16, 17 and 18. test_deputies.py tries each leftover and each change to a deputy, and fails if any further function runs SQL that it has made.

PostgreSQL checks rights only after it has planned, and refuses a superuser nothing. So those refusals prove that no statement is left over, and the deputy is what protects a deployment, with either kind of role.

## What an independent check found

The deputy fixes who runs the code, but not in whose session. The first two were so before the deputies too.

- **A writer's temporary domain ran as the owner,** since `pg_temp` comes first for a function whose path does not name it. A table's code is now refused in a session that has another role's temporary type, or a temporary relation with another's name. `DISCARD TEMP` inside the rolled-back block was the other option, but it fails on an open cursor and could not serve a statement that lasts.
- **A session keeps the types that it found when it first compiled a PL/pgSQL function,** and neither a rollback nor a restricted operation takes that back. We had thought that only a prepared statement outlasts a rollback. That led us to [a way to the harness itself](bugs/validator-compiled-the-harness-s-function.md), now closed. For the owners' functions it is open.
- **An owner ran code as the harness.** At first every read was only rolled back, and the harness then dropped any new prepared statement by hand. The check prepared 260 MB of them, so that the handler failed, and placing took that error for a row's. We had built the very list that we meant to be rid of. Those reads now go through the door, where PostgreSQL refuses `PREPARE`. No independent check has tried that yet.
- **An owner with no USAGE on its own table's schema** could not read its sequence, so each insert failed. It is lent a view now, and `adopt` asks for the grant.
- **`REASSIGN OWNED` needs CREATE on the deputy's schema** for the heir, unless a superuser runs it. To grant that would let the heir replace the deputy.

## What it costs

The server's CPU time in ms, on PostgreSQL 18 with 20 adopted tables that have a serial key, an enum, two checks and an expression index. The two designs ran side by side, at a load of 80 to 150 on 32 cores, so only the pairs can be compared.

| Call | The list | Deputies |
| --- | --- | --- |
| An insert and the guard's calls, up to the seal | 20.2, 16.5, 18.9 | 14.5, 17.0, 13.8 |
| The same, if a check calls the owner's function | 71.8, 74.6, 82.3 | 19.7, 24.2, 18.8 |
| The same, if the table forces row security | 14.5, 19.4, 19.0 | 17.4, 23.4, 18.6 |
| The same, with 1,000 inserts of one row each | 756, 801, 674 | 942, 1,056, 1,169 |
| A read's check, which is unchanged | 1.1, 1.1, 1.3 | 1.0, 0.8, 1.1 |
| Placing a transaction of one row | 33.9, 31.9, 39.9 | 33.3, 27.4, 30.3 |
| The same, if a check calls the owner's function | 57.9, 68.4, 61.1 | 27.8, 26.6, 36.2 |
| Placing 1,000 rows | 158, 143 | 137, 142 |
| An auditor's look at the 20 sequences | 12.8, 12.5, 12.6 | 28.3, 37.8, 44.0 |
| `adopt`'s search for orphans among a million rows | 512, 577 | 2,452, 2,236 |

These are from before the harness's own reads went through the door. A statement through a deputy took about 0.8 ms there, and an insert reads each of its table's sequences by one.
The first rows include a gain that is not the deputies'. `is_code` tested every cast in the database, which took about 6 ms of a commit to a table with checks, and now tests only a type's own. Without that, such a commit would cost some 2 to 4 ms more than before.

## What is left

The first two are open without the deputies too.

- **A superuser's table has a superuser for its deputy.** Another role's domain, function or trigger in it runs as that superuser, as it does when the superuser writes to the table. The same goes for a table of the harness's own role. A rightless role in its place would break each trigger that writes to another table.
- **A role that may create types can have one compiled into an owner's PL/pgSQL function** that has no search path of its own. It calls the function first: as a writer in its own session, or as another owner in the harness's. SQL can neither see nor empty that cache, so only a session for each owner would close it. `ALTER FUNCTION ... SET search_path` closes it for ordinary calls, though not for the validator's.
- **`REASSIGN OWNED` by a role that is no superuser fails** while the old owner has a deputy. The harness's role can run `SELECT siteswitch_tables.dismiss_deputies(false)` first, in the same transaction.
- **`capture` reads the transition tables with the harness's rights,** since no other function can see them. If it ran as the writer, anyone could call whatever took its rows' names. Its statements only print columns, and name no relation, type, cast or operator of the application's.
- **The twins of constraints** are the harness's own tables in the application's schemas. It changes them by name, under `name_lock`.
- **A door's lock conflicts with `VACUUM` and `ANALYZE` of that door.** An `ANALYZE` of the whole database inside a transaction holds up placing until it ends. Autovacuum has no reason to visit an empty table.
