# A marked read got an old version from a deposed writer

**Found by** a recorded check of Lorewiki's clients under faults.

**How it showed.** Just after a failover, the old site answered a read that named the old epoch, though the new site had acknowledged an edit.

**Cause.** A process that had reached the named epoch asked nobody. That shows a client its own writes, and the guarantees promise more.

**Fix.** Every marked read needs the leader lease, as a read through a gateway does.

**Cost.** A process with marked reads asks the scribe about twice a second, and the keepers for each batch while there is no scribe.

**Test.** `test_the_old_writer_answers_no_marked_read_though_its_client_last_wrote_there`, in tests/simulation/test_own_writes.py.
