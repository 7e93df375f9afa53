# `adopt --observe` was silent about writes that adoption would refuse

**How it showed.** An application wrote through the gateway at an isolation level that adoption refuses. The observation listed nothing, and after `adopt` each of its writes failed. A `TRUNCATE` through the guard went unlisted in the same way.

**Cause.** A commit through the guard struck all of its statements from the record, as if the guard made up for anything.

**Fix.** The trigger counts a `TRUNCATE`, and any level but the default, at once. `adopt` lists those levels that are not in `WRITING_LEVELS`, which is what a commit checks too.

**Not covered.** The observation does not count transactions that are too large, or that leave a `WITH HOLD` cursor open.

**Test.** tests/adoption/test_command.py compares the list with what is in fact refused afterwards.
