# A repair turned `Last-Modified` back

**Found by** an independent check of the S3 gateway (K188).

**How it showed.** After `--keep stranded`, a client that held the discarded bytes got 304.

**Cause.** The date is in the row's data, which the repair wrote again unchanged.

**Fix.** A kept write and a rollback are dated now, and at least a second after what they replace. A plain replay keeps its date, which is already the key's newest.

**Cost.** One query for each such repair of a file.

**Test.** `test_stranded_bytes_that_are_kept_get_a_later_date`, in tests/adoption/test_gateway_files.py.
