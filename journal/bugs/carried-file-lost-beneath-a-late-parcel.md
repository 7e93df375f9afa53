# A carried file was lost if its key's next parcel was late

**Found by** an independent check of carried puts, on a lab (K138).

**How it showed.** The standby's blob store was down. A file was carried, and its next put was acknowledged without its parcel. After a failover and `--give-up-on`, the file was removed.

**Cause.** The report restored one body for each key: the newest whose parcel had been sent, whether or not it had arrived.

**Fix.** It restores the newest whose parcel is safe, and also tries the newest that was only sent. The repair, the scrubber and the full copy still read no parcels.

**Cost.** A report checks up to one more body for each key.

**Test.** tests/simulation/test_parcels_in_recovery.py.
