# A standby fetched the same parcels again and again

**Found by** an independent check of carried puts, on a lab (K141).

**How it showed.** At 1.3 Mbit/s, a standby received 73 MB for 20 MB of files, and its watermark never moved.

**Cause.** Eight replies of 1 MiB queued on one connection, each with 15 s to arrive. The late ones filled the link and were thrown away.

**Fix.** A call is given up only once no reply at all has come from that keeper for 15 s. A second check showed the same on an `ha` lab, where several auditors fill the link and none sees the others' replies. So a call that is given up on is still listened for. If its reply comes, the process waits up to 120 s for each in the next ten minutes. Doubling the wait at each timeout would also have slowed a failover beside a dead keeper.

**Cost.** For ten minutes after a late reply, a hung keeper holds a fetch for 120 s. A link that takes longer than that for one reply is still too thin.

**Test.** `test_parcels_that_queue_on_a_thin_link_are_asked_for_only_once` and `test_a_late_reply_makes_a_process_wait_longer_for_the_next`, in tests/simulation/test_parcels_in_recovery.py.
