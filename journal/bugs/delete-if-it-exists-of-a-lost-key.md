# A delete got 412 for a key whose creation was lost

**Found by** a reading of the write path.

**How it showed.** After a failover, `DELETE` with `If-Match: *` was told that the key did not exist, though its acknowledged creation was waiting for the repair.

**Cause.** Only a delete that named a version asked whether its key was lost.

**Fix.** So does any delete whose condition fails. It gets 503, as a read of the key does.

**Test.** `test_so_is_one_that_asks_only_that_the_key_exists_if_its_creation_is_lost`, in tests/simulation/test_withheld_keys.py.
