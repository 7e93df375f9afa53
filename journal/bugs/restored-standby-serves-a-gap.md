# A standby that was just restored shows a transaction without an earlier one

**Found by** the simulator, in seed 830355 with `--lose-data`. It has not been tried on a lab.

**How it showed.** The standby's database came back from a backup at 3.98 s, and was admitted at 4.29 s. At 4.30 s its tables could be served, and held transaction 1-136 but not the row of 1-127 that it had seen.

**Cause.** The trace shows an auditor applying later transactions at 4.24 s, before the admission, while the database's mark stood at 1-8. We think that it still followed the journal from where it was before the restore. `apply_whole` is not told which life of the database its caller had read.

**Fix.** None yet, and none has been tried. `apply_whole` could refuse any other life, as the raising of a mark does.

**Cost.** Not known.

**Test.** `test_a_standby_that_was_just_restored_shows_no_transaction_without_an_earlier_one` in tests/simulation/test_seeds.py is expected to fail. It runs that seed, so a shift in timing can hide the bug without mending it.
