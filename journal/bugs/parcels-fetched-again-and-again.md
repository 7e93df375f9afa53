# A standby fetched the same parcels again and again

**Found by** an independent check of carried puts, on a lab (K141).

**How it showed.** At 1.3 Mbit/s, a standby received 73 MB for 20 MB of files, and its watermark never moved.

**Cause.** Eight replies of 1 MiB queued on one connection, each with 15 s to arrive. The late ones filled the link and were thrown away.

**Fix.** A call is given up only once no reply at all has come from that keeper for 15 s.

**Still open.** A second check showed the same on an `ha` lab: 28 to 41 MB received for 10 MB, and no progress. We guessed that several auditors fill the link, and that none sees the others' replies. So we listened on for a call that was given up, and let a late reply raise the wait to 120 s. That mended a scripted simulation, but not the lab, which still had 39 of 40 files to go after 161 s and 31 MB. The change was taken out, and the cause is not known for sure.

**Cost.** None. A link that takes over 15 s for one reply is still too thin.

**Test.** `test_parcels_that_queue_on_a_thin_link_are_asked_for_only_once`, in tests/simulation/test_parcels_in_recovery.py.
