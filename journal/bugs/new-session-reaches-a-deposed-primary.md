# A new gateway session read a deleted row from a deposed primary

**Found by** an independent check of takeovers, behind HAProxy.

**How it showed.** For a few seconds the balancer had both nodes up. A client that logged in after an acknowledged delete was led to the old one, and got the row.

**Cause.** The gateway took a session's server to be the one that the guard's own connection had found. Django never checked a connection that it had made to a replica.

**Fix.** Each session asks its own server at its login. Django's default connection is checked wherever it leads.

**Cost.** One query for each login.

**Test.** See `test_a_login_that_reaches_another_server_than_the_guard_s_is_refused`, in tests/gateway/test_connections.py.
