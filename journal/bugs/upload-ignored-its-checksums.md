# Checksums of an upload in parts, and `Content-Range`, were ignored

**Found by** an independent check of the S3 gateway (K187).

**How it showed.** A completion that left out a part passed with the whole file's CRC-32. A put with `Content-Range` replaced the file with its tail.

**Cause.** The checksum's type was looked for only in the completion, and the parts' checksums nowhere. Only headers that begin with `x-amz-` could be refused.

**Fix.** The upload keeps its type. Every checksum of a completion is worked out from the staged bytes. `Content-Range`, and an unknown algorithm, get 501.

**Cost.** Each checksum that a completion gives takes a pass over the bytes.

**Test.** `test_a_completion_matches_every_checksum_that_it_gives` and `test_a_put_of_a_range_changes_nothing`, in tests/adoption/test_gateway_files.py.
