# Keepers never noticed a damaged parcel

**Found by** an independent check of the written promises, on a lab (K140).

**How it showed.** One bit flipped in a keeper's parcel. The other keepers' disks were replaced in turn, each took the damaged copy, and a failover lost the file.

**Cause.** Parcels had only their seals, which no keeper can check.

**Fix.** Each parcel has a checksum, and none is given out unless it matches. A keeper reads through its files in turn, and fetches from the others what it has lost. It does so at each start too, in case a file has gone.

**Cost.** 4 bytes for each parcel, and one file read every 2 s. Release 0.6.0 cannot read the new files. Its own are read unchecked.

**Test.** `test_a_harmed_file_is_noticed_once_and_a_new_copy_takes_its_place`, in tests/journal/test_parcels.py. Also `test_a_keeper_fetches_a_parcel_again_that_is`, in tests/simulation/test_parcels_in_recovery.py.
