# K160: a switch went to a site that lacked a policy

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** A migration added a policy at the writer only. After a switch, one tenant read another's row.

**Cause.** A table's definition left out row security, policies and grants.

**Fix.** The sites' definitions are compared with all three. An independent check of that fix added the functions that a policy calls, and the owner whom row security spares. Roles' attributes and memberships are not compared.

**Cost.** The sites must grant the same rights on an adopted table, to roles of the same names.

**Test.** `test_no_switch_goes_to_a_site_that_differs_in_who_sees_what` in tests/adoption/test_access.py.
