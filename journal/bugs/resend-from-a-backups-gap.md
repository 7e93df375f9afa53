# After `--accept-backup` for old databases, a resend undid an acknowledged delete

**Found by** an independent check of the operator's tools.

**How it showed.** Both sites' databases went back to before the journal's start. Puts from the gap were resent with their idempotency keys, and brought back two deleted pages and an old text.

**Cause.** The gap's idempotency keys were gone, and nothing said so. The other use of `--accept-backup`, with empty keepers, records an *untold* range, in which a resend is answered "unknown".

**Fix.** This use records one too, and waits until every guard knows of it before the databases may go on. The call is new, so it is made only at level 2.

**Cost.** For two hours, a write with an idempotency key gets 504 if its key has changed since the backups, and no put is acknowledged early.

**Test.** `test_a_resend_from_the_gap_before_the_journal_undoes_no_delete`, in `tests/simulation/test_backups.py`.
