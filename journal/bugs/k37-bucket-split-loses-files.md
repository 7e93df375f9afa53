# K37: changing the standby's bucket by a rolling restart left files out

**Found by.** An independent check of the operator's tools.

**How it showed.** An auditor with the old configuration copied its slice into the old bucket, and raised the same
watermark. Five of 16 files were missing after a failover, with none at risk before it. It depends on timing: a later
run on the unmended code passed.

**Cause.** A watermark did not say which store it spoke for.

**Fix.** The auditor that watches a store puts a random token in it and in the shard. A lane works only in a store with
that token. A copied bucket has the token too, so each process must also once see the current watermark arrive in its
store. The first version had only the token, and a test with a copied bucket failed it.

**Cost.** While the auditors disagree, the standby's files trail, and `status` says why. An auditor that takes a lane
over waits up to a second. The watch makes two more reads a second.

**Test.** tests/simulation/test_changed_stores.py.
