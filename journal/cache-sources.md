# What a cached value was made from

## The problem

A Django cache entry is void once a row is deleted from a table that its request had read. 0.3.0 found those tables by the words after `FROM` and
`JOIN`. `SELECT f() FROM t` and `FROM t, some_view` both passed for reads of `t` alone, and `callproc` was not seen at all. Each served a deleted row.

| Option | Verdict |
| --- | --- |
| Look for more patterns | Each one that is missed serves deleted data. |
| Ask PostgreSQL, by `EXPLAIN` or the transaction's locks | A plan does not show what a function reads. In autocommit the locks are gone by then. Either adds a query to each query. |
| **Believe only a query in which every token is known** | Chosen. Django's compiler quotes every name and uses few words. Anything else depends on all tables, which costs only misses. |

## Workers

Outside a request nothing says when a worker has finished with what it read, so its first token stood for ever. After one delete, all that it stored was
void from birth. And `add` replaced a void entry, so it succeeded every time.

Taking the token of the latest read would have cured both, but it is wrong: read a row, see it deleted, read the table again, and store the row. We kept the
oldest token, and end it where a job ends, at `close_old_connections`. A bare loop gets misses, never a deleted row. `add` no longer depends on any of this,
because an entry that it made holds its key whether void or not. `get_or_set` had to stop using `add`, or a delete would empty its key until the timeout.
