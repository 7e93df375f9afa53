# An eviction before a transaction's first write is not repeated at its commit

**Found by.** An independent check of the clients.

**How it showed.** A view called `cache.delete` and then `save`, while a reader came every 30 ms. After 10 of 10 edits the old text stayed.

**Cause.** An eviction waits for the commit only once its transaction has changes. Plain Django has the same race, but here it lasts a round trip between the sites.

**Still open.** No fix was built. Repeating every eviction would hold the commits of requests that only read, and would remove a value that the request had set just after its `delete`.

**Test.** In `tests/adoption/test_django_answers.py`, `test_an_eviction_before_the_first_write_is_repeated_at_the_commit` is expected to fail.
