# `--keep stranded` advised running again a command that could never work

**Found by** an earlier independent check (item 2.31 of the known bugs).

**How it showed.** A stranded row had a column that had since been renamed and dropped. The refusal named the column, and said to run the same command again.

**Cause.** Every refusal of the write got the same advice.

**Fix.** A row that its table refuses gets advice that can work: put the column or the other rows right, or keep the current row. It is still refused, since nothing tells a dropped column from a renamed one, whose value would be lost.

**Cost.** None.

**Test.** `test_what_a_site_wrote_alone_is_kept_as_conflicts` in tests/adoption/test_losses.py.
