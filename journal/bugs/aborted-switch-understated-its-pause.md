# An aborted switch understated its pause, if the old site broke as its jobs stopped

**Found by** an independent check of the fixes for jobs.

**How it showed.** The old site lost its scribe or its database just after a switch had stopped its jobs. The switch ended `aborted` with a pause of 5 to 12 s, and the application could not write for 27 s. The simulator gave 2.4 s for 25.

**Cause.** An abort counted until the old site's jobs had started again, whether or not they could write.

**Fix.** It also tries a write of each kind at the old site, and counts until one has passed. If none does within the promised minute, the switch ends `needs_attention` and says why.

**Cost.** Such a switch runs for up to a minute before it ends. One that stopped no job is as before.

**Test.** `test_the_pause_of_an_aborted_switch_lasts_until_the_old_site_s_jobs_can_write`, in tests/simulation/test_jobs.py.
