# `adopt --remove` wrote over headers that old code had replaced

**Found by** an independent check of the gateways, beside K191.

**How it showed.** A file changed through the gateway, and old code replaced its object's headers. `adopt --remove` wrote the file over them, and exited 0.

**Cause.** An unchanged ETag was taken for an unchanged object.

**Fix.** The headers are compared too, and such a file is named as a clash. The same bytes under other headers were [fixed later](same-bytes-hid-other-headers.md).

**Cost.** One HEAD for each changed file that is given back.

**Test.** `test_headers_that_old_code_replaces_are_not_written_over` in tests/adoption/test_bucket_changes.py.
