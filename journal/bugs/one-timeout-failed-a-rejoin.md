# One timeout of one database failed a rejoin

**Found by** the fourth run at the full size, and then an independent check of the system at its limits, on 759d12a5.

**How it showed.** A database was frozen for 14 s. Over 20 s after it was back, the rejoin ended `needs_attention`, said that it gave no answer, and left 198 of 400 files unavailable.

**Cause.** A cell that had been passed over was never asked again, and the steps that admit the old site had no retry.

**Fix.** Those steps wait out a fault, and rest ever longer between tries. Each repair asks every cell afresh. Before `rejoin` or `reconcile` blames a cell it asks that cell for 10 s more, and goes round again if it answers, up to three times in all. A give-up does not, since the store that is back has not been verified.

**Cost.** With a shard that stays down, the outcome comes 10 to 15 s later.

**Test.** `test_a_shard_that_has_timed_out_is_asked_again`, in tests/simulation/test_repair_by_cell.py.
