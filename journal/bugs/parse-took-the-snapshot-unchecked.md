# At REPEATABLE READ, the standby showed deleted rows

**Found by** an independent check of the SQL gateway.

**How it showed.** With no fault, 12 of 12 queries that had a parameter showed rows whose delete had been acknowledged.

**Cause.** The gateway made its read check at Bind. PostgreSQL takes a transaction's snapshot when it parses the first query.

**Fix.** The check also comes before Parse, and before the Describe of a statement, which can parse it again. The gateway no longer asks about locks after `LISTEN`, `UNLISTEN` or `NOTIFY`, since its own query took the snapshot. It still must after `LOCK`, so at the standby that statement takes the snapshot, under a check.

**Cost.** None in queries: the check that Bind made is made one message sooner.

**Test.** `test_no_read_shows_a_row_whose_delete_has_been_acknowledged`, in tests/adoption/test_gateway.py.
