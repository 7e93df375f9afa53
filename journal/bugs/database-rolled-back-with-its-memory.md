# A database that was rolled back with its memory could go unnoticed

**Found by** reasoning about [store states](../store-states.md).

**How it would show.** A virtual machine is put back to a snapshot that has its memory, so PostgreSQL does not restart. If the shard's watermark had stood still since, as behind a long upload, nothing showed that the later commits were gone.

**Cause.** A life ended only with a restart or new tables, and the watermark was the only other sign.

**Fix.** Each process remembers how far the write-ahead log had come in the database's life. If it finds the log shorter, it gives the database a new life, by rewriting the small table whose file is part of the life's name. The usual check of a restored database follows.

**Cost.** None that a sound database pays.

**What stays open.** An auditor looks ten times a second, and the database is believed until it has. If every process that saw the longer log is rolled back or restarted too, only the watermark can tell.

**Test.** `test_a_database_that_goes_back_without_a_restart_begins_a_new_life` in tests/stores/test_vetting.py. It restores a real server whose life has been made to ignore restarts. No virtual machine was tried.
