# A bucket that 0.3.0 adopted stayed without its headers

**Found by** a review of the project's own records.

**How it showed.** A gzipped file was served without `Content-Encoding`, and so as garbage, even after an upgrade and another `adopt`.

**Cause.** 0.3.0 copied an object as an ordinary write, and later releases took that for a change through the guard.

**Fix.** Once the first copy has ended, a file with no record, no data and the object's very bytes is copied again as an original. It cannot be mended if the old bucket has been emptied.

**Cost.** The first `adopt` after the upgrade copies such a bucket once more.

**Test.** `test_a_file_that_was_copied_without_its_headers_gets_them` in tests/adoption/test_bucket_changes.py.
