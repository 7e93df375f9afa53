# K64: a standby restored to before `adopt --remove` kept a false finding

**Found by** an independent check of adopted tables and Django, used as an application would.

**How it showed.** The finding blocked `adopt`, `--remove` and every switch. The script passed once on the code that followed 0.4.0, which had no fix for it.

**Cause.** The standby looked for revisions that the removal had forgotten, and took their absence for a loss.

**Fix.** Rows from before a table's last release are not sought, and the restored site lets go of the table too. See [the design](../generations-of-adoptions.md).

**Cost.** None.

**Test.** `test_a_standby_restored_to_before_a_removal_lets_go_too_and_finds_nothing_lost` in tests/adoption/test_generations.py.
