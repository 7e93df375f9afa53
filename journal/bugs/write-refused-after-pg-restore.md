# Writes were refused after `pg_restore`, though `check` had passed

**Found by** trying each kind of backup at each site.

**How it showed.** The first write on each of a guard's old connections got 503, even after a later switch. Sometimes `pg_restore` itself exited 1.

**Cause.** The connection's prepared statements named types that the restore had dropped. And the auditors made the publication again before `pg_restore` did.

**Fix.** A connection is dropped once the schema's object id has changed. The publication is left alone while `pg_restore` is connected.

**Cost.** None that was measured.

**Test.** `test_no_commit_fails_on_a_connection_from_before_a_restore` and `test_no_schema_is_made_under_a_running_pg_restore` in tests/stores/test_vetting.py.
