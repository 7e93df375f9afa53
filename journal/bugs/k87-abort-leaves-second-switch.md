# K87: `abort` exited 0, and a second switch moved the writes

**Found by.** An independent check of switches, failovers and repairs.

**How it showed.** A switch waited in its drain, its terminal was closed, and the command was given again. `abort` said
that it was being aborted, and the writes moved once the store had caught up.

**Cause.** `abort` returned after the newest switch, which was only queued behind the one that drained. It also took any
scribe's answer for the end of a switch, though the one that had it might be frozen, and a scribe that restarts forgets.

**Fix.** It ends every unfinished switch, and is done only on evidence for each. See [orders that
meet](../orders-that-meet.md).

**Cost.** It waits for a switch that is in its `before` hooks, for up to their timeout.

**Test.** tests/simulation/test_rival_orders.py, `test_no_switch_goes_on_after_an_abort_that_is_done`.
