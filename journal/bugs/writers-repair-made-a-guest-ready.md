# The writer's repair of its own file made a guest ready without it

**Found by** an independent check of new places, on labs of 0.7.0.

**How it showed.** The writer's bucket had lost an object, and the guest could not reach the standby. The writer fetched the file back. The guest became ready, took a seat, and lacked the file after a failover.

**Cause.** The guest's readiness was inferred from its open findings. The writer's `restored` line had the same identity, and replaced the guest's.

**Fix.** A guest is [whole only by a comparison of its own](../whole-guests.md). It records no findings, and a body that it cannot fetch voids its last comparison.

**Cost.** While a body is at neither site, the guest compares again and again, for half of the time at most.

**Test.** `test_the_writers_repair_of_its_own_file_does_not_make_a_guest_whole`, in tests/simulation/test_whole_guests.py.
