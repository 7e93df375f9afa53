# No fix: a machine whose clocks were stopped may serve a deleted key

**Found by** reasoning about [read leases](../read-leases.md).

**How it would show.** A hypervisor pauses a reader with its clocks. The lease runs out for the keepers, and a delete is acknowledged. The reader wakes with up to 3 s left by its own count.

**What is detected.** Leases are timed by `CLOCK_BOOTTIME`, which counts a suspension that the kernel knows of, and a frozen process. After any other pause, the reader learns of the delete at its next renewal, which it asks for every 0.25 s. So the full 3 s also takes a cut.

**Why the rest cannot be.** Between two instructions nothing in the machine has changed, the wall clock included, until a packet arrives. Only a round trip to another place for every read could tell, and then no site could serve a read in less than that, or from a cache.
