# `adopt` drops an object's redirect

**Found by** an independent check of the S3 gateway's fixes.

**How it showed.** `x-amz-website-redirect-location` was gone after `adopt`, and nothing named it.

**Cause.** It is not among the headers that are stored.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_an_adopted_file_keeps_its_redirect`, in tests/adoption/test_gateway_files.py, is expected to fail.
