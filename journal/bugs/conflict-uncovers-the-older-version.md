# A key read as its older version once its lost write was a conflict

**Found by** a review of the fix for K143.

**How it showed.** After an incomplete failover, a put that may have been acknowledged became a conflict, and its key answered 404. If the key had been deleted before that put, `--keep stranded` was refused. `explain` also said that a lost key is served.

**Cause.** Any state but `open` ended the withholding, and a choice took every tombstone for a later one.

**Fix.** A conflict above the head withholds its key, and can be kept over an earlier delete. `explain` asks the same rule.

**Cost.** The key answers 503 until it is written again or the conflict is settled.

**Test.** `test_a_key_and_its_pages_wait_for_the_conflict_above_its_head`, in tests/simulation/test_withheld_keys.py.
