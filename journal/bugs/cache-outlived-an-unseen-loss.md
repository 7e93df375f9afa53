# A cache served a key's older version after the rejoin had listed its loss

**Found by** seed 220 with `--carry some --repair`, at b2383f6f. Other changes had shifted that seed.

**How it showed.** Each site had gone on alone in turn. The rejoin listed a put that west had made unseen, and faults then held its repair up for 25 s. Meanwhile east served the key's older version from its cache.

**Cause.** Such a row is set aside by the database as it arrives, with no entry in the journal. So no auditor evicts its key, and only the replay did.

**Fix.** The keys of those losses are evicted, and the pages that list them doubted, before their findings are recorded. A cache node that does not answer is distrusted.

**Cost.** One eviction for each page of such losses.

**Test.** `test_a_cached_key_is_unavailable_once_its_unseen_write_is_listed` in `tests/simulation/test_unseen_losses.py`.
