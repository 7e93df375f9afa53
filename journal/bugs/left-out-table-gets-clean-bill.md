# A table that was left out of `adopt.tables` got a clean bill

**How it showed.** With 5 rows at one site and none at the other, `status` said that a failover would lose nothing.

**Cause.** Only tables that matched a pattern were ever looked at.

**Fix.** The auditors list each database's other tables every second. `status`, `check`, a failover's prompt and each report name them, unless they match `adopt.leave_out`. An operation records the names, so its report keeps them. An extension's tables are exempt, and so is `django_migrations`, which the manual has always said to leave out.

**Cost.** `check` fails until each table is adopted or left out. No move is refused, and `complete` still speaks only of the journal's writes, because otherwise every failover would end as `needs_attention`.

**Test.** The last test of tests/adoption/test_verdicts.py.
