# The checker wanted a line for a put that was never the head

**Found by** the simulator, in seed 1510109136.

**How it showed.** "1005-506 was lost, and is in no report."

**Cause.** It committed beneath 1005-507, on which the key's surviving write was built. The checker followed heads downward, and so stepped past it. No client could ever read it, and the report was right to leave it out.

**Fix.** For that walk, the write that overtook a put stands for it.

**Cost.** None.

**Test.** `test_a_lost_put_needs_no_line_if_the_one_that_overtook_it_was_replaced`, in tests/simulation/test_parcels_in_recovery.py.
