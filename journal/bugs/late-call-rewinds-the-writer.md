# A rejoin's late call stopped the new writer

**Found by** the simulator, in seed 2027011225 on c762923b.

**How it showed.** The writer stopped and asked for `--accept-backup`, though no store had lost data.

**Cause.** A rejoin's `rewind` of the other site's watermarks arrived 30 s late, when that site had become the writer. Nothing tied the call to its epoch.

**Fix.** [Each change to the other site's rows names its epoch](../fenced-calls.md).

**Test.** `test_a_rejoin_s_rewind_does_not_reach_a_database_that_has_become_the_writer`, in tests/simulation/test_late_calls.py. On PostgreSQL, see the last two tests of tests/stores/test_postgres.py.
