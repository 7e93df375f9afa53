# K166: a switch left a rebuilt table's rows behind

**Found by** an independent check of migrations.

**How it showed.** After `adopt --remove` and a migration that rebuilt the table, a switch said that none was lost. A new row was absent, and a deleted one was back.

**Cause.** A name that had been let go was excused for good, although `adopt.tables` still matched it.

**Fix.** Only the configuration excuses a table. Excusing just the relation that was let go would have left the same loss between `--remove` and the migration.

**Cost.** After `--remove NAME`, a switch is refused until the name is out of `adopt.tables` and `adopt` has run.

**Test.** `test_a_rebuilt_table_refuses_a_switch_until_it_is_adopted_again` in tests/adoption/test_left_out.py.
