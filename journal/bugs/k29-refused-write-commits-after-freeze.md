# A refused write committed after its process had been frozen for two hours

**Found by** an independent check of the leads from a review of the code.

**How it showed.** A process was frozen between its intent and its commit. The scribe refused the intent. Two hours later the process woke, committed and acknowledged. The standby went on serving the deleted page, and the upload's body had been swept.

**Cause.** Only the table `refusals` barred the version, and it was pruned by age. A restore forgot it too.

**Fix.** No version commits that is at or below the shard's mark for rows, where every intent is settled, or below its incarnation. A refusal is removed only once it is below those. Adopted transactions use the same function.

**Cost.** A write that is open while its database restarts is tried again under a new version, and its body is stored again. An adopted transaction is refused instead.

**Test.** `test_a_refused_write_never_commits_and_its_refusal_goes_only_once_the_mark_has_passed_it` in tests/stores/test_postgres_upkeep.py, and `test_a_write_from_before_the_shards_incarnation_is_refused_since_a_restore_forgets_refusals` in the contract suite.
