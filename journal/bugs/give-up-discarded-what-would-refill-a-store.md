# A give-up while one of the writer's stores was down discarded what would refill it

**Found by** an independent check of disks and stores, on labs of 0.7.0. The records had it as a lead.

**How it showed.** The standby was given up while one of the writer's shards was being restored. The command seemed only to wait. The shard could then be reopened only with `--accept-backup`: 18 of 18 carried files were gone unlisted, and a deleted page came back.

**Cause.** A give-up first abandons the other site, since a database that has gone backwards waits for that. The keepers then collected at once, on the dead store's last watermarks.

**Fix.** Ceasing to wait and ceasing to keep are two steps. [The horizon](../one-horizon.md) stands still until the give-up has verified the stores and ended its repair, and until the writer's watermarks have passed it.

**Cost.** A give-up frees no space while a store is down. One that is broken off must be run again, and `status` says so.

**Test.** `test_a_give_up_keeps_what_would_refill_a_store_that_is_down`, in tests/simulation/test_erasing.py.
