# An empty first writer opened epoch 1 beside a database that was late

**Found by** an independent check of `ha` labs, seeded sites and rotation.

**How it showed.** With empty keepers, east on empty disks began a new deployment while west's database was starting. `--accept-backup` was then refused.

**Cause.** Two seconds of silence from the other site were taken for an empty site.

**Fix.** The first epoch opens only when every database of both sites has answered.

**Cost.** A new deployment takes no writes until both sites' databases run.

**Test.** `test_an_empty_first_writer_opens_no_epoch_while_the_other_sites_database_is_silent` in tests/simulation/test_replaced_databases.py.
