# The gateway left its clients waiting for a deposed primary

**Found by** a design review.

**How it showed.** A statement that was under way when the primary froze never ended, so a busy pool stayed empty.

**Cause.** A session compared its server with the guard's only before a statement.

**Fix.** Twice a second, the gateway ends each session that awaits a reply from a server which has been replaced. A commit then ends as unknown.

**Cost.** None.

**Test.** See `test_a_statement_does_not_wait_for_a_deposed_primary`, in tests/gateway/test_connections.py.
