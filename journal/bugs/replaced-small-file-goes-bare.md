# Django's replacement of a small file was not carried

**Found by** an independent check of the ways in to the guard, on a lab (K136).

**How it showed.** With the blob store stalled, a request replaced a file, and its site was lost. Both the old bytes and the new were gone.

**Cause.** The put that finishes a replacement never asked to be carried, and the staged copy, which was carried, is deleted at once. `store_again` had the same omission.

**Fix.** Both ask to be carried. A repair's writes, a conflict's resolution and copies from an adopted bucket still go bare.

**Cost.** Such a file's bytes now go to the keepers twice: once staged, and once under its name.

**Test.** `test_a_small_file_that_the_guard_writes_for_an_application_is_carried`, in tests/simulation/test_parcels_in_recovery.py.
