# A rejoin deleted a file, and the application's cache went on serving it

**Found by** an independent check of the fixes to reads.

**How it showed.** After `rejoin` the S3 gateway said `NoSuchKey`, and the cache in `gateway.caches` still had the bytes.

**Cause.** The [token for repairs](repair-left-rows-in-the-applications-cache.md) turned only for rows of tables.

**Fix.** It also turns when a file's head at the writer moves by anything but a client's commit in this epoch. A first try listed the other ways, and missed the one that the rejoin takes.

**Cost.** Once anything is adopted, each write of a file looks at its own revision once more.

**Test.** `test_the_writer_s_cache_is_emptied_when_the_harness_deletes_a_file_and_not_when_a_client_does`, in tests/adoption/test_gateway.py.
