# An eviction before a transaction's first write was not repeated at its commit

**Found by.** An independent check of the clients.

**How it showed.** A view called `cache.delete` and then `save`, while a reader came every 30 ms. After 10 of 10 edits the old text stayed.

**Cause.** An eviction waited for the commit only once its transaction had changes. Plain Django has the same race, but here it lasts a round trip between the sites.

**Fix.** Every `delete` and `clear` in a transaction is repeated at its commit, if it has changed anything by then. The prototype stopped there. It would have removed a value that the request set just after its `delete`, such as a one-time code, so that value is spared by its digest.
An early `incr` is listed as waiting for the commit, like a later one, but a rollback does not undo it: it may count attempts to log in. One in a `GET` is not listed, or a counter of views would keep its page out of the cache.

**Cost.** A request that evicts and only reads keeps its transaction open until its end.

**Tests.** In `tests/adoption/test_django_answers.py`: `an_eviction_before_the_first_write_is_repeated_at_the_commit`, `an_early_eviction_spares_what_its_request_stores_next` and `a_count_from_before_the_first_write_outlasts_a_rollback`.
