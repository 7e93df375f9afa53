# Kept connections read deleted rows from a deposed primary

**Found by** an independent check of database takeovers (K124 and K125).

**How it showed.** Django and the SQL gateway served a row whose delete the new primary had acknowledged.

**Cause.** The read check ran on the guard's connection, and the read on another. The gateway compared only addresses.

**Fix.** The check names its server by its start time. Django closes a connection to any other primary. A gateway session notes the server that was checked before it connected, and ends once a check names another. A pool of the application's own must still compare `View.server` itself.

**Cost.** One more check for each gateway login, and one 503 for each stale connection.

**Test.** See `a_connection_to_another_server_than_the_guard_s_is_given_up`, in tests/adoption/answering.py, and the test of another server at one address, in tests/gateway/test_connections.py.
