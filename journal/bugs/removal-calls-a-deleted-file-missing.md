# `--remove` called a deleted file missing

**Found by** a reading of the fixes for adopted buckets, and then shown on a lab.

**How it showed.** A file was deleted through the guard as `--remove` came to it. The command said that it was missing, and advised an `audit`.

**Cause.** The body's absence was taken for damage, with no second look at the key.

**Fix.** If the key has a newer version, that one is given back.

**Cost.** None.

**Test.** `test_a_file_that_is_deleted_as_it_is_being_written_back_is_not_missing` in tests/adoption/test_bucket_changes.py.
