# A hold and a fence together outlasted the allowed pause

**Found by** an outside run, in which a switch under bulk uploads on a thin link stopped some writes for 83 s, against the promised 60 (K243). That run left no trace to read, so this is a cause that gives its figures, and not one proved from it.

**How it showed.** In the simulator, uploads overfill the link, each takes 2 s to store, and the new site hangs at the fence. With 20 s allowed, pages stopped for 17.3 s and uploads for 32.7 s.

**Cause.** A [hold](../holding-writes.md) counts toward the pause, and this one had used up so much that the switch could not fence. But the count began afresh in the instant that the hold ended. The next round then fenced with a whole pause to spend, before any held upload had been stored. The way back from a switch did not count the hold at all: after one of 14 s, it could have kept uploads waiting for 74 s.

**Fix.** The count runs from the first hold until nothing has been held for 10 s. The trial writes and the way back get only what is left. Uploads in that scene now stop for 15.3 s.

We also weighed one pause for the whole switch, never renewed. A switch that waits minutes for a lag to pass would then be barred from fencing by one early hold.

The new drill `overfilled-switch` looks for other causes on a lab. Its switch aborted at its drain timeout, with 30 s allowed. In one run the longest stops were 0.7 s for pages, 2.0 s for deletes, and 3.6, 8.1 and 11.5 s for small, middling and large uploads. It does not bring about a fence just after a hold, which takes the simulator's timing.

**Cost.** After a hold that nearly succeeded, a switch may now abort where it used to fence.

**Test.** `test_a_hold_and_the_fence_that_follows_it_share_one_allowed_pause` and `test_so_do_a_hold_and_the_way_back`, in tests/simulation/test_fencing_time.py.
