# One setting turned off every check of an `ALTER TABLE`

**Found by** an independent audit of who can run code as the harness.

**How it showed.** A partition's bound emptied `siteswitch.retyped`. The table became a partition, and its parent's key ran as the harness.

**Cause.** `watch_altering` kept what it had seen in settings, which the command's own expressions can change.

**Fix.** It keeps that in `pending`, in one row for each command that is under way. Kin are refused by the check that ends each definition, and a partition is confined.

**Cost.** See [the design](../proving-plain.md#what-it-costs).

**Test.** `test_what_cannot_be_kept_is_refused_by_name`, in tests/stores/test_kept_tables.py.
