# `adopt --remove` before the first `adopt` wrote nothing back

**Found by** an independent check of the S3 gateway (K190).

**How it showed.** It said that it was done, and the old bucket lacked every change made through the gateway.

**Cause.** It took the kinds only from the databases, where `adopt` records them.

**Fix.** A bucket in the configuration counts too, since guards take its changes from then on.

**Cost.** A repeated removal compares the files with the bucket again.

**Test.** `test_backing_out_before_any_adopt_writes_the_changes_back`, in tests/adoption/test_bucket_changes.py.
