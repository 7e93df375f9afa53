# A standby on PostgreSQL 16 acknowledged a routine's commit

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** A procedure set an adopted sequence and committed, through the standby's gateway. The writer never had that number.

**Cause.** The gateway relied on the implicit block of a pipeline, which PostgreSQL has only from 18 on.

**Fix.** For an older server it begins a real block, and ends that at the client's Sync.

**Cost.** One more call to the database for each routine at such a standby.

**Test.** `test_no_routine_commits_at_the_standby`, in tests/adoption/test_older_servers.py.
