# A switch went to a site where the application could not log in, and was refused for a stranger

**Found by** an [independent check](../checks/table-fixes.md) of [the comparison of roles](roles-that-differ.md).

**How it showed.** A switch succeeded though the application's role was `NOLOGIN` at the other site. Another was refused for the memberships of a role that had no right on any adopted table.

**Cause.** The comparison took in every role, and left out whether it could log in.

**Fix.** A role counts if, at either site, it or a role that it belongs to has a right on an adopted table, on a view of one, or on a `SECURITY DEFINER` function. The catalog does not say what such a function reads, so each counts. A switch is refused if that role can log in at the writer, and is barred at the standby by `NOLOGIN`, a connection limit of 0, an expired password or the want of `CONNECT`. So it is if the standby lacks a user that writes, and has no other with its rights. A switch away from the site that bars the role goes ahead, since it may be the cure.

**Still open.** Each site salts its own hashes, and the harness has no password of the application's to try. Behind a gateway and in Django, [the login is proven](../ways-in.md). For a program that uses the library with a connection of its own, nothing checks the password or `pg_hba.conf`.

**Cost.** Whoever kept the application's role `NOLOGIN` at the standby on purpose must let it in before a switch.

**Test.** `test_a_role_counts_only_if_it_can_reach_an_adopted_table` and the three after it, in tests/adoption/test_access.py.
