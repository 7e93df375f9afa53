# C9. History showed a dead site's audit as running

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** It said "Running" for as long as the site was down.

**Cause.** The history gave the last copy of the record as it was.

**Fix.** An unfinished operation whose site does not answer is given as `unknown`, with the reason, to the command too.

**Cost.** One call to the nearest keepers when the history has an unfinished operation.

**Test.** `test_history_says_what_is_not_known_and_links_only_to_reports_that_exist` in tests/api/test_console.py.
