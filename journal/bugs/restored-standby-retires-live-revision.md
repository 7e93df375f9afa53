# A restored standby retired the live revision beneath writes that had been lost

**Found by** an independent check of the operator's tools, on the code that followed 0.4.0.

**How it showed.** The old site was restored, after its rejoin, to a backup that held four lost edits of each key. It ended with no revision of those keys, and after a planned switch the writer answered 404.

**Cause.** Retiring went by the journal's watermarks, which the restored database had not earned. It counted the lost edits as newer revisions, before they were set aside again.

**Fix.** The database itself retires nothing in a life that has not been admitted, or until it is whole. That holds for an older release's auditors too.

**Cost.** Deleted bytes stay at a shard for as long as it is being made whole.

**Test.** `test_a_restored_standby_retires_no_revision_beneath_a_write_that_it_has_yet_to_set_aside` in tests/simulation/test_replaced_databases.py, and one in the contract suite.
