# An edit at the new writer evicted the entries of the era before

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A switch held a request at the new writer. It committed, and its `cache.delete` missed, so the old text was served until its timeout. A job in `reading()` that spanned two switches did the same.

**Cause.** The cache's keys begin with the era, which a request or a job learns once. The scribe may admit a request before its process has heard of the switch.

**Fix.** Such a request first waits up to 2 s for that news. And after each commit, the next use of the cache asks for the era again. If it has changed, the transaction's keys are evicted and its counts repeated in the new era,
and whatever the request or job stores from then on is void. Refusing the commit instead would have ended every long job at a switch.

**Cost.** One more read check for a request that writes and uses the cache.

**Test.** `tests/adoption/test_django_answers.py`, `a_request_evicts_in_the_era_of_its_commit`.
