# `report` and `explain` gave incomplete answers that looked whole

**Found by** independent checks of the commands.

**How it showed.** `report` exited 0 on an incomplete report. At a site that was cut off, `explain` listed no finding for a lost key.

**Cause.** Neither looked at whether its answer was whole.

**Fix.** `report` exits 5, as the manual's table of outcomes says. `explain` adds `findings_incomplete`.

**Cost.** A script that stops at any exit code but 0 now stops at an incomplete report.

**Test.** `test_an_incomplete_report_needs_attention` and `test_explain_says_when_it_may_lack_findings`.
