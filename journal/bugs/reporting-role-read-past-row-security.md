# K156: `pg_read_all_data` read hidden rows and the sealing keys

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** A member of that role read `siteswitch.revisions` and `siteswitch.sealing_keys`.

**Cause.** The harness's tables relied on grants, and that role needs none.

**Fix.** Each table has row security and no policy. Each view has its reader's rights.

**Cost.** A backup's user needs BYPASSRLS.

**Test.** `test_no_part_of_the_schemas_lets_a_user_in` and `test_the_upgrade_closes_what_the_release_left_open` in tests/adoption/test_access.py.
