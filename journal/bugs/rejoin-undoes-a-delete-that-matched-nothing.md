# A rejoin brought back a row whose `DELETE` had matched nothing

**Found by** reading the rejoin's replay of missed transactions, while writing a test of every way in. No release had it.

**How it showed.** The old site alone had a row, and had deleted another. The new site acknowledged a `DELETE` of the first, and the rejoin replayed both transactions.

**Cause.** A `DELETE` that matches nothing names no key, so the row looked unchanged.

**Fix.** While a void is open, a transaction that runs a `DELETE` leaves a bookmark. The rejoin then adds no row, and applies the missed deletes alone.

**Cost.** One more local write for each such transaction. After any `DELETE`, on any table, the old site's new rows become conflicts.

**Test.** See `test_a_rejoin_brings_back_nothing_that_was_deleted_unseen`, in tests/adoption/test_ways_in.py.
