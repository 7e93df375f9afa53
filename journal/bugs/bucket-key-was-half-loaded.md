# A bucket's replaced key was only half loaded

**Found by** an independent check of the fixes to secrets.

**How it showed.** A new key was installed, and `check` passed. Once the old one was revoked, every put and each read of a large file got 503, until a restart.

**Cause.** The library's clients kept the key that they were made with. The other two ways to the bucket read it for each request.

**Fix.** A changed key takes new clients, as a changed authority did. Cassandra's password and `gateway.caches` are still read once, and the manual says so.

**Cost.** A key that is given as a file is read for each call of that library too.

**Test.** `test_a_replaced_key_is_used_without_a_restart` in `tests/stores/test_s3.py`.
