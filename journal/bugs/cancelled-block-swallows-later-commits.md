# After a cancelled block, later transactions returned and committed nothing

**Found by.** An independent check of the clients, under load with random timeouts.

**How it showed.** anyio, through which FastAPI and Starlette cancel, ended a `guard.transaction` on an asyncpg connection. All 30 later blocks on such connections returned, and none of their rows existed.

**Cause.** anyio cancels every `await` in its scope, so the `ROLLBACK` was never sent. The next block took the open transaction for its caller's, and made a savepoint. A cancelled `COMMIT` did the same, and
a cancelled `ROLLBACK TO` let the outer block commit the inner one's half.

**Fix.** If a rollback fails, or a failed commit leaves the transaction open, the guard closes the connection, which needs no `await`. Shielding the rollback would leave it running beside the caller's next query.

**Cost.** That connection is lost, and with it any outer block.

**Test.** `tests/adoption/test_blocks.py::test_a_block_whose_end_is_cancelled_swallows_no_later_one`.
