# An application's own pool could read from a deposed primary

**Found by** looking for the mistake of K124 elsewhere.

**How it showed.** It was not shown on a lab. A kept connection to a deposed primary still answers, with rows that have since been deleted.

**Cause.** `expect_read` checked the site's primary, and knew nothing of the connection that was then used.

**Fix.** It takes that connection, and closes it if it leads to another server. A `transaction` block that ends well is held against the server of the last check. Given none, it shuts down all of its process's connections to the old primary's address, once it finds a new timeline. Requiring the connection would have broken every older program, and refusing reads until the old server is known to be gone would have stopped them for as long as a machine stays dead.

**Still open,** for a program that passes no connection: one that leads through a separate pooler, or that is opened to the deposed primary after that moment. An independent check showed more: a `connect_sync` worker whose first call follows the takeover, a block with no check since the takeover, and a block that raises.

**Cost.** One query for each check and each block. Behind one address, a takeover also ends the connections that the process has made since, once.

**Test.** See `test_a_read_check_gives_up_a_connection_to_another_server`, in tests/adoption/test_ways_in.py, and tests/stores/test_deposed.py.
