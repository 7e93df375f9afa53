# What a read of adopted rows may show

This was the design of 0.6.1. [The first option below](safe-intents.md) has replaced it.

## The problem

A transaction commits in the database, and its outcome is safe a round trip later. A failover in between leaves it out.
An independent check read the row in that gap, and found it gone afterwards ([K128](bugs/retry-is-told-of-an-unsafe-commit.md)).

## The options

| Option | Verdict |
| --- | --- |
| Have a failover apply an undecided transaction | Its rollback would have to be safe before its locks were freed, and a broken connection frees them at once. |
| Commit in the database only once the outcome is safe | Reads would pay nothing, even on connections that the guard never sees. But it needs prepared transactions, which rule out `NOTIFY` and temporary tables, so applications would no longer work unchanged. |
| Hold each result for `await_earlier`, as for a write that matched nothing | That makes a new entry safe, so every query would pay a round trip, even at an idle site. No read could be answered without a scribe. |
| Wait only if the query's own tables have such a commit | `pg_locks` names them, but forgets those that were read in a block that rolled back, as in a function that catches a unique violation. That is the very retry that showed the bug. |
| **After the read, ask the database for its newest commit, and the scribe only if that is recent** | Chosen. |

A commit is recent if it lies above the site's own watermark, which the lease brings. The scribe waits for the transactions up to that one, and for the entry with their fates.
It does not wait for later ones, which are still making their rows safe and cannot have been seen. A standby has only safe commits, so it asks no scribe.

The gateway holds replies in front of the client's socket, up to 1 MiB, so a large result is still streamed. Django waits once for a request's queries, when something is about to leave it.
A count of rows that an open transaction has changed is not held, since it stands or falls with that transaction's commit.
At first such a commit waited only if it had changed adopted rows, and errors were judged by their codes alone. An independent check got past both, by a left-out table and by a function's `RAISE`.

## What is left

- A query on the application's own connection, outside `guard.transaction`, is seen by nobody.
- A view that calls another service in mid-request does so before the wait. `on_commit` runs after it.
