# A carried file was lost if its key's next parcel was late

**Found by** an independent check of carried puts, on a lab (K138).

**How it showed.** The standby's blob store was down. A file was carried, and its next put was acknowledged without its parcel. After a failover and `--give-up-on`, the file was removed.

**Cause.** The report restored one body for each key: the newest whose parcel had been sent, whether or not it had arrived.

**Fix.** It restores the newest whose parcel is safe, and tries every later one that was only sent. A repair also asks the keepers before it gives a body up.

The first fix tried only the newest that was sent, and a second independent check broke it. A scribe that dies before it records an outcome leaves a carried put marked as only sent.

**Cost.** A report checks one more body for each late parcel.

**Test.** `test_a_late_parcel_does_not_hide_the_carried_one_beneath_it`, in tests/simulation/test_parcels_in_recovery.py.
