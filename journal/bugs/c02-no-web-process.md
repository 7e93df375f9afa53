# C2. The console said that a site writes when its last web process was dead

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** 70 s after the writer's only web process was killed, the tab said that it wrote, and there was no banner.

**Cause.** A site with no guard left counted as degraded, which does not clear `takes_writes`.

**Fix.** It is an outage. So the metric `siteswitch_site_takes_writes` says so too.

**Cost.** A site whose only guard was a script that got killed shows as taking no writes until another guard starts.

**Test.** `test_the_console_says_which_writes_are_taken` in tests/api/test_console_on_lab.py.
