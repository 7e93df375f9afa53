# A restored database kept an earlier release's functions for its adopted tables

**Found by** reading the code while fixing the bugs of restored adoptions.

**How it showed.** After a restore of a backup from before the upgrade, commits to adopted tables were refused until an auditor was restarted.

**Cause.** Each auditor upgraded the tables' schema once, when it first saw it.

**Fix.** It does so once in each life of the database.

**Cost.** None.

**Test.** `test_a_backup_from_before_the_upgrade_is_upgraded_by_the_running_auditors` in tests/adoption/test_upgraded_tables.py.
