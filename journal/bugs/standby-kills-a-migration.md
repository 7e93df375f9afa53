# K182: the standby ended every try of a data migration

**Found by** an independent check of migrations.

**How it showed.** With one client at work at the writer, an UPDATE of 60,000 rows got 57P01 ten times in ten.

**Cause.** Placing ended any session that held an arriving row, unless it had locked the table.

**Fix.** It waits for a session of `--migrations`, unless that has been idle for 5 s. It knows one by an advisory lock, which the gateway takes for the session before each transaction. We first went by `application_name`, which pgJDBC replaces.

**Cost.** Such a transaction holds up replication and a failover, as a schema change does.

**Test.** `test_the_writers_rows_wait_for_a_migration_at_the_standby` in tests/adoption/test_drafts.py.
