# No fix: what a site writes alone has one copy

**Found by** the simulator, in seed 2000150.

**How it shows.** A site writes alone, and its database goes back before a second place has returned. Those writes are gone.

**What is detected.** Its own keeper still names them, so the restored database is found out and each is listed under `damage`. If the keeper's disk goes back instead, the database is ahead of it, and the next epoch is built on what the database holds. `status` says that the site writes alone.

**Why the rest cannot be.** The operator has said that no other place runs, so there is nowhere else to put a name or a byte. If both disks go back together, nothing anywhere differs from a site that never took those writes. The only safe choice is to take none, which is the default until `--confirm-down` is given. Deletes stay refused even then.

**Test.** `test_a_keeper_with_an_old_disk_uses_no_epoch_twice` in tests/simulation/test_going_alone.py.
