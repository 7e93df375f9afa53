# A switch went to a site where a role had other rights

**Found by** a reading of the fixes of access.

**How it showed.** A role that had `BYPASSRLS` or a membership only at the standby would see more rows after a switch, which was not refused.

**Cause.** Only each table's own policies and grants were compared.

**Fix.** A site's layout lists each role's `SUPERUSER`, `BYPASSRLS` and memberships, and a role that both sites have must have the same. Of PostgreSQL's own roles only `pg_read_all_data` and `pg_write_all_data` count. The harness's role is left out, since each site may grant it its rights in another way. So are `LOGIN` and passwords, and a role that only one site has: a table's grant to it is compared already. A [later fix](role-cannot-log-in.md) changed which roles count, and took in `LOGIN`.

**Cost.** One more query for each layout. Sites whose roles differ must be made alike before their next switch. A failover is never refused for it.

**Test.** `test_no_switch_goes_to_a_site_where_a_role_has_other_rights`, in tests/adoption/test_access.py.
