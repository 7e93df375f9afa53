# The line of an interrupted rollback said that a later write had replaced it

**Found by** a reading of the repair's code. The simulator showed it.

**How it showed.** `--give-up-on` rolled a file back, and could not record that. A plain `reconcile` ended the line as `removed`, with "a later write has replaced it", so no report said that an upload had been given up.

**Cause.** Only a run with `--give-up-on` looked for an earlier rollback.

**Fix.** Every repair looks for the rollback's request, which is remembered for two hours. After that, only a run with `--give-up-on` recognises the rollback, by its body.

**Cost.** One more query for each page of findings whose keys have been written since.

**Test.** `test_a_rollback_that_a_plain_reconcile_records_is_not_taken_for_a_user_s_write` in tests/simulation/test_interrupted_giving_up.py.
