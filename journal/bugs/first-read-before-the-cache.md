# A test waited for bytes that would never reach the cache

**How it showed.** `test_a_delete_takes_every_revision_out_of_every_store` failed once in its set-up, at a load average of 68. It waited 90 s for two writes to be in every store.

**Cause,** read from the code. Only a process's first read of a revision puts its bytes in the cache. Later reads of the held key put back the pointer alone. The test is the first on a new lab,
whose cache takes nothing until its server has been [claimed](../cache-servers.md) and emptied. Reading again, as the test did, could therefore never help. No answer was wrong.

**Fix.** The set-up writes a new revision for each look. The test then demands that every one of them leaves every store.
