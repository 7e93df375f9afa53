# The test of a jammed cache raced the gateway's check-in

**Found by** a run of `tests/adoption/test_gateway.py` on a busy machine.

**How it showed.** In `test_a_new_writer_serves_neither_a_draft_nor_its_old_cache`, the failover ended as `needs_attention`, and the test expected `done`.

**Cause.** The test was wrong. It jams the new site's cache, which the gateway finds in its next trial and tells the controllers at its next check-in. A failover that has heard of that rightly needs attention, so the test passed only if the failover was the quicker.

**Fix.** The test waits until `status` shows the jam. It then requires that the failover needs attention, names the cache and has a complete report. Its other assertions are unchanged.

**Cost.** None.

**Test.** That one.
