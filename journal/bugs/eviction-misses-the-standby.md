# An eviction reached only the writer's Django cache

**Found by.** Reasoned in the project's own records, and then shown on a lab.

**How it showed.** After an edit and `cache.delete` at the writer, the standby served the older value until its timeout. Deleted rows were not affected.

**Cause.** An application evicts where it edits, and a table's token changed only at a delete.

**Fix.** A table's token changes whenever the harness places a row in it, in the same transaction, and a kind's when one of its keys arrives at the standby.
That also covers rows that a repair places at the writer. Carrying the evictions instead would have missed `cache.set`, `cache.clear` and version counters, and would
have made each `cache.delete` cross the link.

**Cost.** The standby's cache keeps nothing for long that was read from a table which is often written. The writer's hit ratio is unchanged. Neither was measured.

**Test.** `tests/adoption/test_django_answers.py::test_an_eviction_reaches_the_standby_s_cache`.
