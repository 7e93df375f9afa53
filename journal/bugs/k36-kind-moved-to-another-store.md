# K36: after a kind's `body` was changed, its older bodies were never checked

**Found by.** An independent check of the operator's tools.

**How it showed.** West's bucket was wiped after the change. Nothing was copied back, the audit found nothing, and ten
files were missing after a failover with a clean report.

**Cause.** The walks chose their rows by each kind's present setting.

**Fix.** They go through all heads, and take those that name the store.

**Cost.** Each store's walk reads all of a shard's heads, so a site with both stores reads them twice.

**Test.** tests/simulation/test_unreadable_bodies.py, `test_a_body_is_looked_for_where_its_row_says_that_it_is`.
