# A dump from before an upgrade left a site that looked ready, and could not take over

**Found by** an independent check of the fixes for restores.

**How it showed.** Such a dump was restored at the standby by the runbook's steps. `pg_restore` exited with errors every time, but the site refilled and served, and `check` passed. A switch and a failover
were then both refused, with "the database does not answer".

**Cause.** `pg_restore --clean` drops only what its dump has. The later release's tables stayed beside the older layout, so the migrations failed for good, and the casebook could save no operation. The vetting saw nothing missing.

**Fix.** A database that has a migration's table, and no record of that migration, is refused before it serves, with the cause. The runbook drops the schemas first for such a dump.
We did not make the migrations run over the remains: some old tables cannot be dropped while the new ones depend on them, so their rows would be a mixture.

**Cost.** Such a restore needs the site's nodes stopped.

**Test.** `test_an_earlier_release_s_dump_over_upgraded_tables_is_refused_until_it_is_restored_afresh` in tests/stores/test_vetting.py.
