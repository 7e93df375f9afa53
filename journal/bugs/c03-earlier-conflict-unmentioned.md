# C3. A report did not warn of an earlier report's conflict

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** With 5,100 lost pages whose titles sorted before an older conflict, Report did not mention that conflict.

**Cause.** It looked for other reports in the first 5,000 unsettled lines.

**Fix.** It asks the casebook's counts. This came with the work that followed 0.4.0.

**Cost.** None.

**Test.** `test_a_report_points_to_a_conflict_behind_thousands_of_other_lines` in tests/api/test_console.py, and the casebook's contract for `unsettled`.
