# `adopt --remove` left out files when the writer was restored beneath it

**Found by** an independent check of the operator's tools.

**How it showed.** The writer's database was restored while the command wrote a bucket back. It said `done`, and the bucket lacked a file that had been uploaded after the backup.

**Cause.** The command waited for a whole database only at its start, and then walked heads that had yet to be refilled. By the code, a first copy could miss a delete in the same way.

**Fix.** Both walks compare each shard's life before and after. If one has changed, they wait until it is whole and walk again.

**Cost.** Any restart of the writer's database repeats the walk.

**Test.** `test_a_removal_leaves_out_no_file_that_a_restore_takes_from_beneath_it` in tests/adoption/test_bucket_changes.py. The first copy's case has none.
