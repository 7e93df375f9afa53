# A folder marker made a scan endless (K116)

**How it showed.** A bucket held only `v1/`.

**Cause.** obstore lists `v1/` as `v1`, which moved the cursor back. `v1/zoo/` after `v1/zoo-keeper` does the same.

**Fix.** The exact client lists any page that may hold a marker, or that does not end in one of the harness's bodies.

**Cost.** Such a page is listed twice.

**Test.** `test_no_foreign_name_stops_a_scan_or_hides_an_object_of_ours` in tests/stores/test_s3.py.
