# A lost key was served as its older version

**Found by** independent checks of the known limits and of the S3 gateway (K143, K145).

**How it showed.** A key that the site listed as lost answered 200 with old bytes, or 404, and `rclone sync` overwrote the backup's newer copy. Yet a deleted file went on answering 503 with no finding open.

**Cause.** Reads never looked at the losses. The gateway and Django had a rule of their own, only for absent files, which waited for the loss to be released and not for its finding to end.

**Fix.** One rule, in guard/lost.py, serves reads, listings and conditions. See [lost keys](../lost-keys.md).

**Cost.** A lost key, and a listing that comes to it, are unavailable until the repair. A read of the primary also looks in the index of losses.

**Test.** `test_a_key_whose_newest_write_is_lost_is_unavailable_until_it_is`, in tests/simulation/test_lost_keys.py.
