# Closing the blocking guard refused committed transactions

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** Four threads committed while a fifth closed the guard. 5 of 8 refused transactions were in the table.

**Cause.** A commit is several calls, and `close` waited only for the current one.

**Fix.** Both guards wait for whole commits. Any refusal after the database's COMMIT becomes `OutcomeUnknown`.

**Cost.** Closing may take up to 60 s if a commit is stuck.

**Test.** `tests/adoption/test_blocks.py`, the last two tests.
