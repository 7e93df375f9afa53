# K46. After a lost database, `adopt` deleted the adopted files

**Found by** an independent check of scenarios drawn from public bug reports, on 0.4.0.

**How it showed.** A bucket was adopted and then cleared, as the manual allows. The writer's database was wiped and refilled. The `adopt` that the manual
asks for then deleted 20 of 20 files at both sites, and exited 0.

**Cause.** That the first copy had ended was recorded only in the writer's `adopted` table, which no refill brings back. So each cleared object was taken for old code's delete.

**Fix.** The end of the first copy is recorded in both databases and both blob stores, and any one record is enough. If both databases have gone backwards since a file was copied, its
absence from the bucket means nothing. That much came with the work that followed 0.4.0, and the check's script already held on it. Two more ways to the same delete are now closed. An object that vanished between
the listing and its copy was deleted even after the first copy had ended, and a run that began before another had finished went on following deletes.

**Cost.** One small object in each blob store.

**Test.** `test_databases_that_forget_the_adoption_do_not_take_an_emptied_bucket_for_deletes` in tests/adoption/test_buckets.py. The two further ways were read in the code, and have no test.
