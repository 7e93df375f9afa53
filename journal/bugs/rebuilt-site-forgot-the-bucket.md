# A rebuilt site forgot the adopted bucket

**Found by** an independent check of restores (K192).

**How it showed.** Once it was the writer, new uploads and listings got 503.

**Cause.** Guards believed only the database's record, which no refill brings back.

**Fix.** With no record, they go by the beacons in the blob store, unless those may be out of date. An auditor copies the beacons from the other site. Having it write the record was the other option, but that needs a superuser.

**Cost.** An auditor asks the other site's database every 3 s. Before `adopt`, a guard reads three beacons every 2 s.

**Test.** The end of `test_adopt_needs_no_bucket_once_its_first_copy_is_finished`, in tests/adoption/test_bucket_changes.py.
