# An owner that called itself `pg_restore` wrote past the guard

**Found by** an independent check of the fixes to adopted tables.

**How it showed.** It dropped siteswitch's trigger, and the standby then took and served its insert.

**Cause.** A restore was let drop the triggers, since the table then takes no commit. But only the guard asks that.

**Fix.** Only a role with the harness's rights may drop them.

**Cost.** An owner's `pg_restore --clean` over an adopted table gets an error for each trigger.

**Test.** `test_an_owner_cannot_pass_for_a_restore`, in tests/stores/test_kept_tables.py.
