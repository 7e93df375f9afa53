# A foreign object named `a//b` hid others from `audit`

**Found by** a review of the project's own records (item 2.33).

**How it showed.** The foreign objects on one side of the harness's prefix were left out, but for that one. Such a name under the prefix failed every listing of the bodies.

**Cause.** The S3 client library fails a whole page for a name that is not a normal path.

**Fix.** Foreign names, and any page that the library refuses, are listed by the client that [adopted buckets](k66-odd-object-stops-adopt.md) use. A folder's marker is now listed as `a/`, and not as `a`.

**Cost.** That client signs and parses in Python. We did not time it.

**Test.** `test_no_foreign_name_stops_a_scan_or_hides_an_object_of_ours` in tests/stores/test_s3.py.
