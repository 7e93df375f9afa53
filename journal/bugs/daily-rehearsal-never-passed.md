# The daily rehearsal never passed behind a gateway (K333)

**Found by** an independent check of upgrades and backups.

**How it showed.** The timer's `rehearse` was refused each day, though `check` passed.

**Cause.** An application that runs only at the writer has not logged in at the standby, and the unit did not accept that.

**Fix.** The unit passes `--accept-untried`. A real switch still needs the login.

**Cost.** A rehearsal by the timer does not try the application's logins.

**Test.** `test_the_daily_rehearsal_needs_no_login_at_the_standby` in `tests/cli/test_inventory.py`.
