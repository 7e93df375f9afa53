# On PostgreSQL 16 and 17, a takeover soon after `adopt` stopped the standby's tables

**Found by** an independent check of spare scribes and standbys.

**How it showed.** The promoted replica failed with `bad magic number in sequence "trailed_at"`, and applied nothing more.

**Cause.** Those versions can promote a replica with a page of zeros for a new unlogged sequence.

**Fix.** The sequence is logged. The upgrade makes it anew if it is already unreadable.

**Cost.** A standby writes a small record five times a second, and waits for no disk.

**Test.** `test_the_harness_has_no_unlogged_sequence`, in tests/stores/test_kept_tables.py.
