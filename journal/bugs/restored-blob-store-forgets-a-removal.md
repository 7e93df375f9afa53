# A restored blob store forgot that a bucket was given back

**Found by** a reading of the fixes for adopted buckets, and then shown on a lab.

**How it showed.** One site's blob store went back to before `adopt --remove`. Old code deleted an object, the bucket was adopted again, and the guard served the deleted file.

**Cause.** `--remove` cleared the mark that the first copy was finished, and any one site's mark was believed. With that mark, what the bucket lacks means nothing.

**Fix.** `--remove` leaves a mark of its own, and the later of the two counts. A database that says the copy is whole is still believed: doubting it could take an emptied bucket for deletes.

**Cost.** One more small object in each blob store.

**Test.** `test_a_blob_store_from_before_the_removal_brings_no_deleted_file_back` in tests/adoption/test_bucket_changes.py, which puts back the marks alone.
