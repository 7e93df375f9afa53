# A put that waited for the store keeps its old date

**Found by** an independent check of the S3 gateway's fixes.

**How it showed.** After the blob store paused for 4 s under puts to one name, the file's bytes changed and its date went back. A client with the other bytes got 304.

**Cause.** A put is dated once. By the code, the write path then tries it again under a new version, so it commits after puts that were dated later.

**Fix.** None yet. The date would have to be set for each version, and be no earlier than the head's.

**Cost.** None.

**Test.** `test_a_put_that_waited_for_the_store_gets_no_older_date`, in tests/adoption/test_gateway_files.py, is expected to fail.
