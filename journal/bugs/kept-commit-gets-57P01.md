# K177: a commit that was kept got 57P01

**Found by** an independent check of the SQL gateway.

**How it showed.** An administrator ended idle sessions, and 27 of 261 commits that both sites kept raised 57P01.

**Cause.** After a COMMIT that came as an Execute, the client's Sync went to a server that had gone meanwhile, and the gateway passed on its last words.

**Fix.** The gateway answers that Sync itself. If a session ends in any other way between a commit and ReadyForQuery, its error is 08007.

**Cost.** None: it saves a request.

**Test.** `test_a_kept_commit_is_not_refused_by_the_end_of_its_session` in tests/gateway/test_connections.py.
