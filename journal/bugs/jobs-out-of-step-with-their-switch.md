# Jobs stayed stopped after an abort, or restarted during a switch

**Found by** an independent check of the commands (K212).

**How it showed.** A job stayed down for 59 s after `abort`. Another was killed with no SIGTERM.

**Cause.** The wait for jobs never looked for an abort, and the order to stop lapsed with the new site's controller.

**Fix.** The wait asks the scribes. The old site's controllers also keep jobs stopped while a scribe has the switch.

**Cost.** A query every 0.3 s at a site with jobs.

**Test.** `test_jobs_stay_stopped_for_just_as_long_as_their_switch_runs`.
