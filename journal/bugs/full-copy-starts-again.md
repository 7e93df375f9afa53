# A full copy of rows began again at every restart

**Found by** a review of the code, and then shown in the simulator.

**How it showed.** With an auditor that restarted more often than one walk through the keys took, the copy never ended.

**Cause.** It sent no row twice, but kept no cursor.

**Fix.** After each 100,000 keys it stores the last key in the target database, with the watermark that the source had when the copy began. It goes on from there while the journal reaches back to that watermark, and the watermark lies in no void range. Being in the same database, the cursor goes back with the rows in a restore.

**Cost.** The transfer runs empty once for each 100,000 keys. The comparison of bodies that follows still lists a store from its start.

**Test.** `test_a_full_copy_goes_on_from_where_it_was_cut_short` in tests/simulation/test_full_copies.py.
