# A slow replica was dropped, and so could not take over (K311)

**Found by** the third run at the full size, and traced by an independent check of standbys and spares.

**How it showed.** A cell lost its primary while its replica's machine was starved, and took no write for 111 s, until the primary returned. On a lab, a replica that was stopped for 450 ms in every 500 did the same.

**Cause.** The primary gave up a replica that crawled, just as one that was silent. That replica then could not prove that it had every commit.

**Fix.** Only unbroken silence drops a replica, and one that has lately outlived a short silence may be silent for twice as long. [The options](../starved-machines.md#a-slow-replica-was-dropped) are recorded.

**Cost.** Commits wait for a slow replica: that one took a page put's median from 122 to 341 ms. The silent death of a replica that has been slow stops its shard's writes for up to 5 s, and not 0.7.

**Test.** `test_a_crawling_replica_stays_synchronous_and_so_can_take_over`, in tests/lab/test_patroni_takeover.py.
