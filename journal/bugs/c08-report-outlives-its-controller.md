# C8. Report kept its figures when the controller had stopped

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** The manual says that every figure is withdrawn. Report's stayed.

**Cause.** Each screen had to withdraw its own, and Report did not.

**Fix.** Every screen but the overview, which shows its figures as unknown, is hidden while the controller is silent.

**Cost.** None.

**Test.** `test_a_report_is_withdrawn_when_its_controller_falls_silent` in tests/api/test_console.py.
