# `--keep stranded` exited 0 for a conflict that was settled the other way

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** It said that it was already resolved that way, and the page had the current text.

**Cause.** Any earlier conflict of the key counted.

**Fix.** Only the last one does, or the one that `--version` names.

**Cost.** None.

**Test.** `test_only_the_last_conflict_was_already_resolved_that_way` in tests/simulation/test_custody.py.
