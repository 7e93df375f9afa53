# A restored writer never finished listing 110,000 lost rows

**Found by** the first run of the fix for [two old databases](k44-both-restored-wait-for-ever.md).

**How it showed.** The list stopped at 39,750 lines, and the site took no writes.

**Cause.** Each group of absent rows was settled by a task of its own. Hundreds waited for six connections to the other site, until every call timed out.

**Fix.** Two groups are settled at a time. The same command then ended in 37 s, on a quieter machine.

**Cost.** None that was measured.

**Test.** `test_rows_that_neither_site_has_are_settled_a_few_groups_at_a_time` in tests/simulation/test_backlog.py.
