# The test of the guard's eviction passed by luck

**Found by** a run of tests/simulation/test_safeguards.py, in which `no_cache_eviction` failed and then passed after unrelated changes.

**Cause.** The writer's auditor evicts too, as it follows the journal, and raced the script's reads. Without the guard's eviction, a stale read showed with 10 of 20 seeds. Scripts use seed 0, which was one of them.

**Fix.** The script stops that auditor, and lets each read fill the cache. The stale read now shows with all 20 seeds. The product did not change.
