# `pg_restore` at the standby brought deleted keys back

**Found by** an independent check of backups, restores, upgrades and commands.

**How it showed.** While a dump was restored into the running standby, the writer took three puts and two deletes. `check` and `lagging` were clean, and after a planned switch the new writer served the deleted keys and the old text.

**Cause.** `pg_restore` makes triggers last. The auditors subscribed as soon as `revisions` existed, so rows landed and moved no head. `holds` looked only for the revision, so every watermark passed them.

**Fix.** A database is [vetted](../vetting.md) before it is installed in, subscribed or admitted: its triggers and indexes must be there, and no `pg_restore` at work. A row is held only if its head reflects it, and a second copy of a row moves a head that the first did not.

**Cost.** One more statement on each new connection and every 5 s, and one more index look-up for each row that is verified.

**Test.** `test_nothing_is_installed_subscribed_or_admitted_until_a_restore_has_made_the_triggers` and `test_a_row_that_arrived_with_no_trigger_is_not_held_until_a_copy_has_moved_its_head` in tests/stores/test_vetting.py, and tests/cli/test_restoring.py.
