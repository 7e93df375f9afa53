# A nested transaction ended the outer one

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** An inner `guard.transaction` that failed dropped the caller's earlier row, and one that succeeded kept half of a caller that then
raised.

**Cause.** Every block sent a plain BEGIN, COMMIT and ROLLBACK.

**Fix.** A block inside another, inside the driver's own or after a BEGIN is a savepoint. On a psycopg connection without autocommit, a transaction
that a mere query began is no block, so ours still commits it: psycopg's rule would have left such programs silently uncommitted.

**Cost.** One more local call for each block on a psycopg connection without autocommit.

**Test.** `tests/adoption/test_blocks.py`, the first two tests.
