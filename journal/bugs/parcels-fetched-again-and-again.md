# A standby fetched the same parcels again and again

**Found by** an independent check of carried puts, on a lab (K141).

**How it showed.** At 1.3 Mbit/s, a standby received 73 MB for 20 MB of files, and its watermark never moved.

**Cause.** Eight replies of 1 MiB queued on one connection, each with 15 s to arrive. The late ones filled the link and were thrown away.

**Two fixes that were not enough.** The first gave a call up only once no reply at all had come from that keeper for 15 s. On an `ha` lab, where several auditors fill the link and none sees the others' replies, the standby still received 28 to 41 MB for 10 MB and made no progress. The second listened on for a call that was given up, and let a late reply raise the wait to 120 s. That mended a scripted simulation, but the lab still had 39 of 40 files to go after 161 s.

**Fix.** A caller cannot tell a full link from a slow keeper, so it no longer guesses. It waits up to 10 minutes on a connection that lives, and a dead keeper ends the call within seconds as before. The keeper gives its own disk 15 s.

| Lab, one run each at 1.3 Mbit/s | Files | Caught up in | Received |
| --- | --- | --- | --- |
| `small` | 20 MB | 179 s | 34 MB |
| `ha` | 10 MB | 137 s | 25 MB |

**What is left.** A parcel can still cross twice, once for its row and once for its body, since those are copied apart. On the `ha` lab 21 MB came from the witness. A site's own keeper could fetch it once for both.

**Test.** `test_parcels_arrive_over_a_link_that_other_processes_fill` and `test_a_keeper_whose_disk_hangs_says_so_and_the_next_is_asked`, in tests/simulation/test_parcels_in_recovery.py.
