# C1. The console said "Writes are down" while the writer was serving

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** With only the writer's blob store dead, or with the sites cut apart and the standby's console open, every page write got 201. The console said that writes were down, and made a failover the main button. Its dialog did not say that the writer still took writes.

**Cause.** The console had one flag, `takes_writes`, which is false as soon as any kind of write fails, and for a site that cannot be seen.

**Fix.** `status` has `writes`: up, partial, down, unseen, or null. A writer that does not answer is down only when the journal has stopped hearing from it and the silent keepers could not serve it. A failover leads only when writes are down, and its dialog says what the writer still does.

**Cost.** One more field in `status`.

**Test.** `test_a_failover_does_not_lead_while_the_writer_may_be_serving` in tests/api/test_console.py, and `test_the_console_says_which_writes_are_taken` in test_console_on_lab.py.
