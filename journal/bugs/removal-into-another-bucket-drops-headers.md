# `--remove` into another bucket dropped a file's headers

**Found by** a reading of the fixes for adopted buckets, and then shown on a lab.

**How it showed.** With the prefix changed, a gzipped stylesheet was written back as `application/octet-stream` with no `Content-Encoding`.

**Cause.** The headers came from the record of the file's agreement with that bucket, and another bucket has none.

**Fix.** They come from the file's own revision. Access rights are still the bucket's default: Garage has none for an object, so no fix could be tested here.

**Cost.** One more read of the database for each file that is written back.

**Test.** `test_a_file_that_goes_back_to_another_prefix_keeps_its_headers` in tests/adoption/test_bucket_changes.py.
