# Deleted keys' bodies stayed after the writer's database was wiped

**Found by** an independent check of clients' requests under faults. Its run was not kept.

**How it showed.** Bodies of deleted keys were still in a bucket, unserved, until an `audit`.

**What was tried.** In the simulator, the writer's database was wiped or restored, with the last 25 puts copied or not, and keys were deleted before and after. With the puts copied, no body stayed. Without, 20 did. Those were the bodies of lost writes, which an open finding keeps on purpose, and `reconcile` removed them all.

**Cause.** A delete should remove its key's bodies at once, and those of lost writes were still there 80 s later. Only a repair may end a lost write, after it has asked both sites, and freeing its body any earlier would be a second rule for destroying a stranded write.

**Fix.** The writer's controller runs that same repair unasked, for the lost writes whose keys have been deleted and whose rows no site has. One that a site has becomes a conflict at the next `reconcile`, and keeps its body for the operator.

**Cost.** While lost writes are open and the other site is a member, each round reads a page of them.

**What stays.** By the code, a superseded body whose row the wipe took can also outlast a later delete, if the search for strays passed it while findings were open. The next search removes it, after a move or within a day. Removing it sooner would loosen the rule for destroying bytes just when a database has gone backwards, so that was left.

**Test.** `test_the_bodies_of_lost_writes_to_deleted_keys_go_with_the_repair` in tests/simulation/test_full_copies.py. It needed no fix. `test_a_delete_removes_the_bodies_of_its_key_s_lost_writes` leaves out the repair.
