# K56: `adopt --remove` let go of a restored writer before it was whole

**Found by** an independent check of scenarios drawn from public bug reports.

**How it showed.** It ended `done`, with a deleted row back and an acknowledged row and file missing.

**Cause.** It looked at the writer's watermarks only after it had removed the triggers.

**Fix.** `adopt` and `--remove` first wait, for up to a minute, until the writer's database holds every write so far. A removal is refused if the writer lacks a table that the standby has whole.

**Cost.** Both commands wait for the writer's auditors, for a moment at a healthy site.

**Test.** `test_a_removal_waits_until_a_restored_writer_is_whole` in tests/adoption/test_generations.py.
