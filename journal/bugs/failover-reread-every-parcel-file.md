# A failover had the witness read its parcels hundreds of times

**Found by** an independent check of keepers and disks, on 759d12a5.

**How it showed.** With 1.1 GB of parcels whose keys had been edited in random order, a failover gave no report in five minutes. The witness read 309 and 454 GB.

**Cause.** A keeper read and checksummed every file between the lowest and the highest version of a request, kept only 128 indexes, and answered 1 MiB at a time.

**Fix.** It keeps every file's index, packed, from when it writes or first reads the file. It opens only a file that has a version which the reply reaches, and reads at most 64 MiB for one reply. The same report was complete after 47 s, and the witness had read 1.9 GB, in one run.

**Cost.** 16 bytes of memory for each parcel. That is 34 MB for the default 4 GiB in parcels of 2 KB, and ten times as much in the smallest.

**Test.** `test_parcels_in_any_order_cost_little_more_reading_than_their_size`, in tests/journal/test_parcels.py.
