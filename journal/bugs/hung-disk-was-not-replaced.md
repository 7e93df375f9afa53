# A database whose disk hung was not replaced

**Found by** an independent check of what is not promised.

**How it showed.** With `fdatasync` hanging, no commit ended, but the node answered the takeover script's probe in 12 ms. Its cell took no writes, and moves waited for it.

**Cause.** The probe, `IDENTIFY_SYSTEM`, touches no disk.

**Fix.** The primary watches its own log and its replica's. One that has stood still for 20 s with something to write is given up: the replica takes over, or the primary goes on without it. The evidence that a takeover needs, and its arbiter, are unchanged.

**Cost.** One query in each of Patroni's rounds.

**Test.** `test_writes_go_on_without_a_node_whose_disk_hangs`, in tests/lab/test_patroni_takeover.py.
