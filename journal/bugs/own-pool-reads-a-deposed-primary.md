# An application's own pool could read from a deposed primary

**Found by** looking for the mistake of K124 elsewhere.

**How it showed.** It was not shown on a lab. A kept connection to a deposed primary still answers, with rows that have since been deleted.

**Cause.** `expect_read` checked the site's primary, and knew nothing of the connection that was then used.

**Fix.** It takes that connection, and closes it if it leads to another server. **A program that passes none is as exposed as before.**

**Cost.** One query for each check.

**Test.** See `test_a_read_check_gives_up_a_connection_to_another_server`, in tests/adoption/test_ways_in.py.
