# With the triggers disabled, a `TRUNCATE` or an old snapshot's delete came back

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** Both were acknowledged, the standby kept the rows, and `adopt` put them back at the writer.

**Cause.** `vet_commit` looked only for the lock of a write, which `TRUNCATE` got from its trigger. It also read the triggers in the transaction's snapshot.

**Fix.** An owner can no longer disable them. If a superuser has, `vet_commit` also refuses a table that is locked exclusively, and a snapshot that is older than the change.

**Cost.** An owner's `DISABLE TRIGGER USER` fails. It must name its own triggers.

**Test.** `test_a_table_whose_triggers_a_superuser_has_undone_takes_no_commit`, in tests/stores/test_kept_tables.py.
