# An older switch undid the newest

**Found by** a run with overlapping orders (K244).

**How it showed.** A switch to west was draining, and one to east waited for it. A third, to west, joined the first and answered `done`. The second then ran, and east ended as the writer.

**Cause.** Only a switch to the writer looked for others.

**Fix.** Each switch waits for those to the other site that it finds, and that have yet to move the writes. Ordering them by their start would fail when a clock is behind. So each records whom it waits for, and the clocks decide only between two that wait for each other.

**A mistake in the first fix.** That record shared its name with the one that marks a switch as checked. So a waiting switch whose controller restarted answered `done` and moved nothing. An independent check found that, and a test now keeps the names apart.

**Cost.** One more round trip in a switch's check, before any write is paused.

**Test.** `test_switches_that_wait_keep_their_order` and the test after it, in tests/simulation/test_rival_orders.py.
