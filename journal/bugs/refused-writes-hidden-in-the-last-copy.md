# A switch hid half a minute of refused writes

**Found by** an independent check of switches that owe bodies.

**How it showed.** The new site's bucket died during "copy the last bodies". Every put failed for about 30 s before the switch went back, and it reported a pause of about 3 s.

**Cause.** Nothing tried writes during that step, so only the drain's patience ended it. And the pause left the whole step out, since writes are normally open in it.

**Fix.** The trial writes go on every half second for as long as the step lasts, with the same 3 to 10 s to pass. If they fail, the switch goes back. The time since the last good trial began is then
recorded as trial writes, so the pause includes it, at a successor too. The rest of the step no longer shortens the way back's part of the minute.

**Cost.** Up to two trial writes of each kind a second in each cell, during that step. A store that is so slow that one trial outlasts its patience now sends the switch back. The reported pause may be too long
by one trial and half a second. A store that fails and recovers within that patience is not counted in it.

**Test.** `test_a_store_that_dies_while_the_last_bodies_are_copied_sends_the_switch_back_with_its_true_pause` in `tests/simulation/test_owed_bodies.py`.
