# K58. A second adoption served a file that had been deleted since `--remove`

**Found by** an independent check of adopted tables and Django, on 0.4.0.

**How it showed.** After `adopt --remove` the application deleted one object from its bucket, and uploaded another under a name that had been deleted. The next `adopt` served the first, and not the second.

**Cause.** The harness keeps its copies after `--remove`, and nothing recorded that they had been written back. They passed for changes made through the guard.

**Fix.** `--remove` records each object that it writes or deletes, at both sites. The next `adopt` sees that only the bucket has changed, and follows it.

**Cost.** A write to both databases for each file that is given back.

**Removals by 0.3.0 and 0.4.0** left no such records. A file that was deleted from the bucket since looks exactly like one that was uploaded through the guard ahead of a first copy. Following the bucket would delete those uploads.
We had thought that naming them would stop every first copy. But only a key from before the upgrade can be in doubt, and the journal now records where that was. While no first copy or removal is on record, such a key answers 503 if the bucket lacks it, and `adopt` names it.

A bookmark in each database would have been lost with the database. A new option to keep the files was not needed, since `adopt --remove` writes them back.
The cost falls on a site that upgrades in the middle of a first copy: its uploads so far are unavailable until it has done that. Finish the first copy before the upgrade.

**Tests.** `test_a_second_adoption_follows_what_was_done_in_the_bucket_since_the_first` in tests/adoption/test_bucket_changes.py, and tests/adoption/test_upgraded_buckets.py.
