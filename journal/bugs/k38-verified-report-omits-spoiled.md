# K38: a verified report left out files that had been replaced

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** Two files were replaced at the standby by other bytes of the same size. The report was complete and
verified, with no lines.

**Cause.** A comparison used only a listing's names, and its sample had no body over 4 MiB.

**Fix.** It compares each file's listed size with its row, and its ETag with the one recorded when an auditor last read
or wrote it, and reads those that differ. Each doubling of size has a sample of its own. The report says how many bodies
were compared in each way. See [stamps](../stamps.md).

That left out a file from a bulk load or an earlier release, which has no ETag on record, and the check's own script went on
failing for one. So a failover's comparison now ends by reading each such file, and then looks again for pages that list one that
is bad. That comes last, or the names and links would wait for it. We rejected a cap on those reads, since `stores_verified` would
again have claimed more than was known.

**Cost.** A row of 24 bytes of data for each file at each site, twice the memory for a listing, and a query for each
page of heads. After an upgrade with no `audit` since, `stores_verified` and `--give-up-on` wait for every old file to be read once,
which was not timed at scale. A file that rots beneath an unchanged ETag is still found only by a read.

**Test.** tests/deletes/test_spoiled_files.py, test_spoiled_loaded_files.py beside it, and `test_a_sample_has_bodies_of_every_size`.
