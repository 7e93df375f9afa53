# A replaced trigger went unnoticed, and a switch lost a row

**Found by** an independent audit of who can run code as the harness.

**How it showed.** The owner replaced `siteswitch_insert` with one that never fires. A switch said that nothing was lost.

**Cause.** `unwatched` compared only the triggers' names and modes.

**Fix.** It compares their function, events, transition tables, arguments and `WHEN` clause. An owner's change to any is refused.

**Cost.** See [the design](../proving-plain.md#what-it-costs).

**Test.** `test_what_cannot_be_kept_is_refused_by_name`, in tests/stores/test_kept_tables.py.
