# A write that was set aside from its row forgot its idempotency key

**Found by** an independent check of interrupted repairs, at `35bcc30`.

**How it showed.** `rejoin` made an edit a conflict. The page was deleted later, and a resend of that edit brought it back.

**Cause.** A loss was recorded in five ways. Three built it from the row, which did not hold the request. The request of a lost write is forgotten, so the resend passed for a new write.

**Fix.** replication/losses.py is the only way to record one, which tests/test_one_home.py enforces. A revision holds its request, and the database adds it to any loss that comes without one.
For a revision of an earlier release, it takes the request that it remembers.

**Cost.** 17 bytes in each keyed write's revision.

**What stays.** A site that went on from a backup remembers no request for a write from after that backup. If an earlier release made that write, only the other site's record of the loss has the key.

**Test.** `test_an_edit_that_is_set_aside_from_its_row_keeps_its_idempotency_key`, in tests/simulation/test_voided_requests.py. The rows' contract and tests/stores/test_upgrade.py cover PostgreSQL.
