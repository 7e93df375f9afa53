# The S3 gateway ignored a request for a file's checksum

**Found by** a reading of S3's reference against the gateway's calls.

**How it showed.** A get or a head with `x-amz-checksum-mode: ENABLED` gave no checksum, so a client that meant to check its download checked nothing.

**Cause.** An upload's checksums were checked and then dropped.

**Fix.** The file's description keeps them, in a new last field that older rows lack. A copy computes its source's again, or the one that it names. An upload in parts keeps the type that it began with. A range gets none, as in S3.

**Cost.** About 30 bytes in the row, and one more hash of a copy or a completion. It was not timed. An adopted file still has none.

**Test.** `test_a_file_gives_the_checksum_of_its_upload_when_asked`, in tests/adoption/test_gateway_files.py.
