# Writes through a new partitioned parent were acknowledged and never copied

**Found by** an independent check of the fixes to adopted tables.

**How it showed.** An adopted table was attached as a partition. An insert and a delete through its parent were acknowledged, and a failover lost both with a complete report.

**Cause.** A statement fires only the triggers of the table that it names, and only `adopt` and a switch looked for parents.

**Fix.** A table that has a parent counts as one whose triggers are off: the guard refuses commits that write to it, and it is unverified until it has been detached and compared.

**Cost.** None. A write that bypasses the guard, between an attach and a detach that both fall within one round of the auditors, is still unseen.

**Test.** `test_a_table_that_has_become_a_partition_takes_no_commit` in tests/adoption/test_migrations.py.
