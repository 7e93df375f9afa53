# The repair's own puts went bare

**Found by** a review of the fixes for carried puts.

**How it showed.** A second failover soon after a rejoin lost the small replays and kept conflicts again.

**Cause.** Only clients' puts asked to be carried.

**Fix.** Replays, rollbacks and choices are carried, and their parcels have their origin. None is acknowledged early. Copies from an adopted bucket stay bare: the bucket keeps their bytes, and a whole bucket would leave clients' puts no room.

**Cost.** A repair's small puts cross the link once more, within the same budget as clients' puts.

**Test.** `test_the_harnesss_own_puts_are_carried`, in tests/simulation/test_parcels_in_recovery.py.
