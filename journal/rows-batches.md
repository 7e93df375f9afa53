# Batches in PostgreSQL, and a planner with no statistics

Each call of `Rows` is one statement, with the rules in PL/pgSQL. A frozen client then holds no lock, and a call across the
link costs one round trip.

Two runs of `rows/batches.py`, on PostgreSQL 18.6 with fsync and no replica. The machine has 32 cores, and other work kept
its load average near 80. Rows are 2 KB, and commits follow Zipf 0.8 over 100,000 pages.

| Call | Run 1, ms | Run 2, ms |
| --- | --- | --- |
| `commit` of 1, median (worst) | 1.8 (18) | 2.0 (16) |
| `commit` of 5 | 3.5 (22) | 1.9 (3.5) |
| `commit` of 20 | 5.0 (13) | 4.3 (12) |
| `commit` of 500 | 71 (91) | 77 (88) |
| `copy_in` of 100,000 | 4,828 | 5,648 |
| `apply` of 60,000, 5% deletes | 705 | 828 |
| `heads` of 60,000 | 318 | 391 |
| `holds` of 60,000 | 584 | 394 |
| `strand` of 60,000 that never arrived, as at a failover | 724 | 488 |
| `strand` of 60,000 that are here, as at a rejoin | 4,085 | 4,248 |
| `record` of 60,000 findings | 1,050 | 1,128 |

In a whole lab at 700 writes a second, PostgreSQL's function statistics gave 1.44 ms for each `commit` and 0.18 ms for each
replicated row.

## The 42-second statement

We guessed that turning off sequential scans and hash joins would make every plan a series of index lookups. It did on new
tables. On tables that had been analyzed while empty, the same `MERGE` of 60,000 losses went from 0.3 s to 41.7 s, and an
update of 60,000 findings was still running when we stopped it. The time is that of a nested loop that reads the inner table
again for each row. `losses` is empty until the first failover, so that is exactly when it would have happened.

Now no statement leaves the planner a choice:

- There are no joins, only `ON CONFLICT`, `= ANY` and correlated subqueries. The 41.7 s became 0.5 s.
- The index for searches by key is on `(key, version + 0)`. A search by version cannot use it, and a search by key cannot
  use the index on `version`.

A test analyzes the empty tables, fills them, and bounds the number of rows read.

## Connections

asyncpg tries the hosts of a URL in turn under one timeout, so a paused first node hides the primary. The adapter dials them
all at once. It has its own small pool, and closes a timed-out connection in the background. That lets the request to
cancel reach the server; otherwise each timeout would leave a backend waiting for a lost replica.
