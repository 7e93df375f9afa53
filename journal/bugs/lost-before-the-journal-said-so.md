# A row that the new writer held was listed as lost, or set aside

**Found by** the simulator, in seed 710710000 with `--lose-data` at `47b0925`. The second form was found by reading the code. Neither has been shown on real stores.

**How it showed.** The writer's database was restored while the other site was fenced, and the operator failed back at that moment.
`damage` listed four acknowledged puts as lost, though the new writer served them, and `rejoin` left them open until they were given up.
If the old writer's verdict reached the new writer's scribe, the new writer set the row aside, and the page was "not found" after a complete report.

**Cause.** A restored writer does not ask a fenced site for rows. It listed the missing ones first, and then asked its scribe to record the losses.
The failover sealed that scribe, so the lines stood with no loss behind them. And the request is sent again to whichever scribe is in office, which took any site's word.

**Fix.** The loss goes into the journal first, with a flag that makes whoever sets it aside list it, so a crash between the two steps loses no line.
A scribe takes no loss from a fenced site.

**Cost.** A fenced site records its own database's losses only once its rejoin has begun. A process of 0.4.0 ignores the flag, and the site that found the loss lists it anyway.

**Test.** `test_a_row_that_the_new_writer_holds_is_not_lost_on_the_old_writer_s_word` in tests/simulation/test_false_alarms.py.
