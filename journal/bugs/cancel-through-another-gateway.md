# A cancel that reached another gateway stopped a commit

**Found by** the work on the gateway, which left it as a known issue with a failing test.

**How it showed.** Two gateways were behind one address. A client's cancel reached the one that did not have its session, and a commit that was under way failed.

**Cause.** Only the session's own process knew that it was committing. A gateway of one process passed every other cancel on. One with `--workers` asked its own workers, and dropped a cancel that none of them knew.

**Fix.** The database now tells. A session takes a shared advisory lock as its commit begins, and the transaction's end frees it. Whoever gets a cancel for a session that is not its own looks in `pg_locks` first, and drops the cancel if it finds the lock or gets no answer. That replaces the workers' messages to each other, and needs no rights and no list of gateways.

Two other ways were considered, and not built. Dropping every unknown cancel would lose half of all cancels. Sending it to the session's gateway by `NOTIFY` would show its key to any user who listens.

As before, a cancel that is already on its way to the server can still meet a commit that begins just then. The client is told truly how that commit ended.

**Cost.** One more statement within the site for each commit that has written. A cancel of another's session takes one query, and each process runs one such at a time.

**Test.** `test_a_cancel_through_another_gateway_stops_no_commit` and the one after it in `tests/gateway/test_connections.py`, and `tests/adoption/test_gateway_workers.py`.
