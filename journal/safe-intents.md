# A safe intent is the decision

## The problem

Up to 0.6.1 a transaction of adopted tables was decided by its outcome, which left the site after the commit. Three things followed.

- **A wrong answer.** The database showed a commit for a round trip in which a failover left it out. The gateway, Django and `guard.transaction` held each result back ([safe-reads](safe-reads.md)), but a bare query [could not be held](bugs/bare-query-is-unsafe.md).
- **Slow reads.** Beside 20 commits a second, a Wagtail page took 406 ms in place of 18, since each of its queries waited.
- **Slow commits.** Each took two round trips, and waited for every transaction that was placed before it. One that nobody reported [held up all the others](bugs/cancelled-commit-stalls-the-others.md) for 3 s.

## The options

| Option | Verdict |
| --- | --- |
| Hold each read back | That was 0.6.1. It cannot reach a bare query. |
| Commit only once the outcome is safe, with `PREPARE TRANSACTION` | It costs a second flush, and rules out `NOTIFY` and temporary tables. |
| **Have every recovery apply each placed transaction that is not refused** | Chosen. |

[safe-reads](safe-reads.md) had rejected the last, because a broken connection frees its locks before its rollback is safe. That asked for too much.
The rollback need only precede the next holder of those locks *in the journal*, and the scribe can see to that with one local query, the census.
`protocol/transactions.py` has the rules.

## What the first design got wrong

- **`pg_xact_status` is not enough.** After a backend crashes, the server recovers without a new start time, and can give an unflushed transaction number out again. The census looks for the process and the number together, in `pg_stat_get_activity`. This was reasoned, not shown.
- **A status cannot say which intent committed.** A transaction whose seal fails, or whose call gets no answer, sends a second intent. So the census asks whether the intent's revision is there. A failover may apply both, which have the same values.
- **The seal came too late to judge fitness.** It used to refuse a transaction that had begun at the standby, or over a gap. A failover would now apply that one before its refusal. So those checks precede the place, and the census repeats the ones that can change.
- **A restart must not apply half a transaction.** The journal carries only adopted rows. Given to a restarted database, a migration's row in its table of versions would arrive without its schema. So a transaction that has changed anything else is *partial*: a restart refuses it, and it is acknowledged only once its outcome is safe.
  We first found those by their locks on relations. An independent check got past that with `CREATE FUNCTION` and `DROP TABLE`, which leave none that can be seen. An event trigger now marks every definition.
- **A rival's failover applies what the surviving history refused.** If both sites go on alone, the rejoin must set such a transaction aside, though its versions lie below the void range.
- **A voided range may hold an acknowledged transaction with no outcome.** If its database has lost it too, only its place tells of it, so the rejoin lists that.

## REPEATABLE READ

The harness's own functions run in the application's snapshot, so they would read an old fence, old refusals and an old catalog.

| Trap | What is done |
| --- | --- |
| The fence has moved, rows were placed, or the database was checked anew | The seal locks those three rows `FOR SHARE`, which fails with 40001 if any has changed. |
| The scribe has refused the transaction | It first touches the fence's row. Ending the backend would not work on a superuser's. |
| Two deletes met on one row of `removals`, and one failed at `COMMIT` | Each adds a row, and removes the older ones if it can. |
| A column that was added after the snapshot was left out of the revision | The table's rows in the catalog must have no committed `xmax`. That needs no second connection. |
| A key came and went, so the seal failed after the place | The heads are tried beforehand. |
| Every read of a table by the harness is confined, since the snapshot may hide an index's code | That cost Synapse over a second for each message, so [the guard now looks at the catalog for it](real-applications.md#repeatable-read). |

SERIALIZABLE stays refused. Both halves of a write skew are running when they are placed, and the model's failover applies both.

## The price

- A commit that got no answer may take effect at a failover, as a carried put may.
- An error after the place is told only once both sites hold the refusal. While the standby is away it becomes `OutcomeUnknown`.
- Each batch of commits waits for one more local query.

## What was checked

- `model/tables.pml` holds in 4.4 million states, and with a delete, a change of the schema or an incomplete failover added. It fails without each of twelve safeguards.
- The simulator's transactions now hold locks, and every one that a database has shown must last. tests/simulation/test_placed_transactions.py takes out ten safeguards in turn.
- In the simulator a commit takes one round trip, and one that deletes or is partial takes two. Nothing was timed on a lab.
- 25 fresh seeds that run transactions passed, half of them with stores that lose data. Seed 239 then showed [an older fault](bugs/rival-never-gets-a-transaction.md).
- An independent check ran transfers through the library, Django and the gateway, at both levels, under 29 faults, and found no broken promise. By other means it found the half migration above, a 40001 at the standby in place of `WrongSite`, and a block that lowered its connection's level to READ COMMITTED. Those are fixed.
