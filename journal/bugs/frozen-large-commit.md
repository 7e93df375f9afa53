# K181: a frozen large commit stopped its site from following

**Found by** an independent check of the SQL gateway.

**How it showed.** A minute after a switch, the old site still lacked an edit of one of those rows.

**Cause.** A large transaction locked its heads before any limit on its idle time was set.

**Fix.** Adding the revisions sets a limit of 15 s.

**Cost.** A large transaction that waits longer for its place in the journal is ended.

**Test.** `test_a_large_commit_is_sealed_off_the_loop_and_cannot_stay_frozen` in tests/adoption/test_like_postgres.py.
