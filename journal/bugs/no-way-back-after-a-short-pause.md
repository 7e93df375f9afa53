# A switch with a short pause stayed at a site that cannot write

**Found by** an earlier check, which left it as a known issue with no test.

**How it showed.** In the simulator, a switch with `--max-pause-s` of 1 or 4 moves to a site whose database then refuses writes. It ends as `needs_attention`, and tries no way back.

**Cause.** The way back gets what the trials have left of the pause, and is skipped if that is under a second. The trials take at least 3 s.

**A first try.** We gave the way back at least 10 s to drain, and a fence no longer than the first fence had left of the pause. Both switches then went back. But the reported pause counts the trials, and came to 4.1 s of 1 allowed and 4.2 s of 4. The simulator holds an aborted switch to its bound, so we took the change out. Shorter trials would keep the bound, but would send a healthy switch back on a slow machine. We have not tried them.

**Fix.** The bound was the mistake: staying is a pause with no end. `--max-pause-s` now limits the switch's own fence, and the way back gets what is left of the promised 60 s. An independent check saw that a hold or a fence of 50 s would leave too little. So those now end after 45 s, where they had 57, and the trial leaves the way back 10 s. The simulator holds a switch whose trial failed to 60 s, and still times its fence at the databases against the order's limit.

**Cost.** Such a switch reports a longer pause than it was allowed. A handoff that needs 45 to 57 s now aborts.

**Test.** `test_a_switch_goes_back_though_its_trials_have_used_up_its_pause`, in tests/simulation/test_first_writes.py.
