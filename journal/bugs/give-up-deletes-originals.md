# `adopt --remove` deleted objects whose copies had been given up

**Found by** an independent check of the operator's tools.

**How it showed.** The writer was lost for good during a bucket's first copy, when the files' rows had crossed and their bodies had not. `reconcile --give-up-on` removed the keys. `adopt --remove` then said `done`, and deleted all five intact objects from the user's bucket. `adopt` in its place said `done`, and never copied them.

**Cause.** Any tombstone above a file's last agreement with its object counted as a user's delete.

**Fix.** A tombstone that `--give-up-on` wrote is known by its request, which also says which version it gave up. If that was the object's own copy and the first copy is unfinished, nobody has changed the file: a read or `adopt` copies it again, and `--remove` leaves the object. In any other case a user may have deleted the file before or since, so both commands leave the object and name it. A full copy, a failover and 0.4.0 make tombstones with no request, so a `given_up` line also has its object named.

A second check found a way round the first fix. The give-up rolled a copy back to an upload from an earlier adoption, and `--remove` wrote that over the newer object. So the object is also named whenever the version that it agreed with was given up.

The repair cannot fetch the object itself, since the nodes' own files need not name the bucket.

**Cost.** During a first copy, a read of a deleted file asks the database once more. `adopt` reads the findings of each page of files.

**Test.** `test_no_object_is_removed_because_its_file_was_given_up` in tests/adoption/test_bucket_changes.py.
