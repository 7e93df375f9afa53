# Learning what a statement wrote

**Problem.** In autocommit, Django's backend guessed from a statement's text whether the guard had to commit it. At the standby, the gateway guessed from `currval` whether a sequence had been set. Each wrong guess was a loss or a wrong answer:

| Statement | What happened in 0.6.1 |
| --- | --- |
| `cursor.stream("INSERT ... RETURNING")` | It returned its row, and [stored nothing](bugs/streamed-write-was-lost.md). |
| A `setval` or an empty `DELETE` behind a view, in `COPY`, after a `$`, or before a raw `COMMIT` | The guard never heard of it. |
| A procedure that commits | It began twice, and leaked its advisory lock. |
| A call on a connection whose alias is not in `DATABASES` | `ConnectionDoesNotExist`. On a second connection of one alias, the transaction was opened on the first. |

## Options

1. **More patterns.** 0.6.1 had 20 lines of harmless functions. A view or an operator hides any call, so the list has no end.
2. **Run READ ONLY, and on 25006 run again through the guard.** This was the plan, and we reasoned it through without building it. A first run keeps its session's advisory locks and its notices, a routine that commits can never run, and `CREATE INDEX CONCURRENTLY` needs an exemption. At the standby, tables that are left out could take no writes. And READ ONLY refuses no advisory lock, so the standby needed a look at the locks anyway.
3. **Run once inside `BEGIN`, and ask whether the transaction has a number.** It takes four round trips, and breaks `VACUUM` and routines that commit. The first is refused before it begins, but the second only after its first batch.
4. **Run once, and send the `BEGIN` afterwards,** with no Sync between them. The statement is then the first of its transaction, as in plain autocommit, and whatever it leaves uncommitted joins the block. The gateway has always worked so.

[costs.py](what-writes/costs.py) timed a one-row read over loopback, on a busy machine. These are medians of 2,000, in three runs:

| Way | Round trips | Microseconds |
| --- | --- | --- |
| Bare | 1 | 111, 124, 124 |
| 3: in a block | 4 | 321, 275, 272 |
| 4: left open | 2 | 416, 403, 341 |
| Bare, and the standby's look at the locks | 2 | 394, 395, 391 |

We had guessed that 4 would be the faster. psycopg's pipeline costs more than two round trips over loopback, so it can win only across a network, which we did not measure. We chose it because it runs every statement as plain Django does. What a pipeline cannot hold uses 3: several statements in one string, `executemany`, `stream`, `copy` and named cursors. A view's queries are in a transaction already, and at the writer they pay nothing new.

A string is cut at each `COMMIT` by the gateway's scanner, which Django now shares. That finds where statements end, and makes no guess about what they do.

## Commits that the guard cannot make

A routine's own `COMMIT` is refused by the tables' trigger if it changed an adopted row or ran a `DELETE`. No trigger sees a `setval`, and the locks that would show it are gone. So after a `CALL` or a `DO` outside a block, the guard reads every adopted sequence on its own connection, and tells the journal before the client hears. That costs each such statement a round trip between the sites. We found no cheap way to learn whether the routine had in fact committed. At the standby a routine runs in a block, and its `COMMIT` gets 2D000.

In the gateway that block was first a hidden `BEGIN`. The random conversations refuted it at their ninth seed: a `SAVEPOINT` later in the same pipeline succeeded, where the server refuses it. One statement of ours before the routine gives the server's own implicit block instead. That needs PostgreSQL 18.

## The standby

After each query at a site that does not write, Django and the gateway ask for the session's locks. A row's lock on an adopted table is refused, and so is an exclusive lock on the table, unless the transaction alters it. We first took any such lock for altering, and an independent check got `LOCK TABLE` and then `setval` past that, which is the usual way to reserve ids. So is the lock of an adopted sequence in a transaction that has a number, whatever `currval` says. That also refuses a transaction that both reads `pg_sequences` and writes a table of its own, which 0.6.1 let through at the price of [a hidden setval](bugs/discard-hides-a-setval.md). A program's `guard.transaction` is refused as its block ends. A bare query on its own connection passes nothing of ours.

A session that holds an advisory lock is ended, rather than told to unlock. It may have had the lock from before a move, and an error would leave it believing that it still had. An idle holder sends nothing, so an auditor ends the holders once after each move. A sweep at all times would also end a migration tool that is connected to the standby directly.

## Held cursors

PostgreSQL runs a `WITH HOLD` cursor's query inside the commit, after every look of ours. Django's `iterator()` makes one in autocommit. We thought of telling the journal of all sequences after each, but a form's every list of choices would then have cost a round trip between the sites. Instead such a transaction is made READ ONLY just before its commit, so the query can write nothing.
