# `adopt` drops an object's redirect

**Found by** an independent check of the S3 gateway's fixes.

**How it showed.** `x-amz-website-redirect-location` was gone after `adopt`, and nothing named it.

**Cause.** It is not among the headers that are stored.

**Fix.** It is stored like `Cache-Control`: `adopt` keeps it, `--remove` gives it back, and a put may set it. A copy drops it, as in S3.

**Cost.** None.

**Test.** `test_an_adopted_file_keeps_its_redirect`, in tests/adoption/test_gateway_files.py. It was an expected failure before the fix.
