# A standby that was seeded from the writer kept its stale cache

**Found by** an independent check of `ha` labs, seeded sites and rotation.

**How it showed.** After a planned switch, the seeded site served old text, and 404 for new pages.

**Cause.** The cache's watermark is kept in the database, so the seed brought the writer's, which was past the edits. Only a mark that fell was suspect.

**Fix.** Each new life takes the cache's watermark back to the one that the site last published. A database also notes its site, so the other site's copy is announced as gone backwards even when its record of its owner has been removed.

**Cost.** The evictions since the last published mark are repeated after each restart.

**Test.** `test_a_standby_that_is_seeded_from_the_writer_evicts_what_it_missed` in tests/simulation/test_replaced_databases.py, and tests/cli/test_restoring.py.
