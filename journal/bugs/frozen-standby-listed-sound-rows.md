# Three tries that a frozen standby outlasted listed sound rows as not fitting

**Found by** reading the record of obstacles at the standby.

**How it showed.** It was not shown on a lab. A failover just after such a freeze would have reported those rows as `dangling`.

**Cause.** Every try that ran out of time counted against the table's functions.

**Fix.** A try counts only if the database then answers another query. The time allowed still doubles.

**Cost.** One more query after each such try.

**Test.** `test_tries_that_a_frozen_database_outlasts_lead_to_no_last_resort`, in tests/stores/test_toil.py.
