# K58. A second adoption served a file that had been deleted since `--remove`

**Found by** an independent check of adopted tables and Django, on 0.4.0.

**How it showed.** After `adopt --remove` the application deleted one object from its bucket, and uploaded another under a name that had been deleted. The next `adopt` served the first, and not the second.

**Cause.** The harness keeps its copies after `--remove`, and nothing recorded that they had been written back. They passed for changes made through the guard.

**Fix.** `--remove` records each object that it writes or deletes, at both sites. The next `adopt` sees that only the bucket has changed, and follows it.

**Cost.** A write to both databases for each file that is given back.

**What stays open.** A bucket that an earlier release gave back has no such records. Its uploads are named, but a file that was made through the guard, or copied by 0.3.0, is still served though it was deleted from the bucket since.
Those releases left no trace of the removal. So such a file looks exactly like one that was uploaded through the guard ahead of a first copy, which the manual's steps ask for and which the bucket lacks too. Following the bucket would delete those uploads, and naming them would stop every first copy.
`test_a_file_that_was_deleted_since_the_release_gave_it_back_is_not_served`, in tests/adoption/test_upgraded_buckets.py, is expected to fail.

**Test.** `test_a_second_adoption_follows_what_was_done_in_the_bucket_since_the_first` in tests/adoption/test_bucket_changes.py.
