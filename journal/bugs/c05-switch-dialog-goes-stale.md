# C5. The switch dialog went on saying "caught up"

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** Rows were stalled while the dialog was open, and it did not change.

**Cause.** Only a failover's dry run was repeated.

**Fix.** A switch's is repeated too, and one that is refused disarms the button.

**Cost.** Trial writes at the standby every two seconds while the dialog is open.

**Test.** `test_the_switch_dialog_follows_the_checks` in tests/api/test_console.py.
