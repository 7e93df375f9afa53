# A put whose parcel was late said neither carried nor bare

**Found by** a review of the fixes for carried puts.

**How it showed.** A client that looked only for the bare mark took the put for safe, and a failover could lose it.

**Cause.** The mark meant that no keeper has any of the data.

**Fix.** Every put that is not carried is bare. `Receipt.late` and `Lorewiki-Bare: late` say that its parcel may yet arrive, so `1` means what it did.

**Cost.** None.

**Test.** `test_a_put_whose_parcel_is_late_says_that_it_is_bare`, in tests/simulation/test_parcels_in_recovery.py.
