# A rollback took its count back from a number that never had it

**Found by** [an independent check of Django](../checks/django.md).

**How it showed.** A view called `decr` on 10, another request stored 10 again, and the view rolled back. The cache gave 11.

**Cause.** The count was undone by key.

**Fix.** Each stored number has a lineage, which counts keep and a new store replaces. A count is undone only within its own.

**Cost.** A tally has a second key in Redis, and each count of it takes one more round trip there.

**Test.** See `a_rollback_takes_no_count_from_a_later_number`, in tests/adoption/answering.py.
