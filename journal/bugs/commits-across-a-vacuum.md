# A commit that raced `VACUUM FULL` got 42501

**Found by** an independent check of the guard's proofs.

**How it showed.** Across a `VACUUM FULL` of the whole database, 7 commits were told "siteswitch takes this call only from its guard". An application does not retry that.

**Cause.** A proof's digest included `life()`, which has the file number of `marks` so that a restore is noticed. The vacuum changed it between the challenge and the proof's use.

**Fix.** The digest names the transaction, the postmaster's start and the database's number. A restore into a running server reuses no transaction's number. A promoted replica has another start. A restart after a backend's crash keeps the start, as it kept `life()`, but empties the unlogged table of digests. These three cases are reasoned, not run.

**Cost.** None.

**Test.** `test_a_proof_outlasts_a_vacuum_of_the_harnesss_tables`, in tests/adoption/test_access.py.
