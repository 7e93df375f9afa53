# The replica method erased the old copy when told not to

**Found by** a reading of `deploy/`.

**How it showed.** With `delete_first: false` in Patroni's file, a clone that failed left the node with no copy.

**Cause.** `patroni-clone.sh` took any value of `--delete_first` for yes.

**Fix.** Only `yes`, `true`, `on` and `1` count, in either case.

**Cost.** None.

**Test.** `test_a_clone_that_fails_has_erased_the_old_copy_only_if_told_to`.
