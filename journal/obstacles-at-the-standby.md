# No client or function holds up the standby for good

## The problem

Arriving rows are stored in their tables by the same transaction that records their revisions. So a client of the standby that locked a table, or a check whose function never returned, held up the first shard's deletes, its watermarks and any failover, with no end.

## Locks

[A query](../src/siteswitch/adoption/tables/sql/obstacles.sql) asks PostgreSQL who blocks the harness, and ends that transaction. This covers any table that a check reads, which no list of ours could name. Such a transaction can commit no adopted row, since the site takes no writes.

| When | A transaction may be | Why |
| --- | --- | --- |
| The site follows | 30 s old. A change of schema is waited for while it is at work, but not while it waits for a reader itself. | PostgreSQL's own standbys allow 30 s. The manual has operators migrate the standby first, and an index may take an hour. |
| A failover | 5 s old, whatever it does | Every write of the shard waits for it. |

We chose those times, and did not tune them. On a lab, a failover that met such a lock and the rejoin after it took 8 s together, in each of three cases.

## Functions

Nothing tells a slow function from one that never returns. A try that runs out of time already gets twice as long, from 5 s and an allowance for its size. After three, the revisions are stored alone, and their rows are listed as waiting, like rows that do not fit.
Later transactions wait behind them, so none shows in part, and all else goes on. A failover then ends as `needs_attention`, with those rows `dangling`.

| Option | Why, or why not |
| --- | --- |
| `statement_timeout` | Rows are placed as the transaction commits, when that timer no longer runs. |
| Catch a cancellation while placing | A process that stops cancels its calls too, so a healthy site would list rows. |
| Give the later tries a longest time | A transaction that is merely slow would then never fit, where today it does in the end. |
| **Double each later try's time, and rest three times as long after it** | Chosen. A failover ends such a try. |

## What is left

While a later try runs, arriving transactions wait for it. That is a quarter of the time at most, but in ever longer stretches until the function is mended.
A `pg_restore` is never ended. A prepared transaction, or a superuser's session where the harness is none, cannot be: its rows are listed as waiting, but whatever else of a failover needs its lock still waits.
