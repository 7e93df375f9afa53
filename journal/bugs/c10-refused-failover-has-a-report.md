# C10. A refused failover linked to a report

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** The link led to an incomplete report of 0 keys.

**Cause.** Every failover that was not a dry run had the link.

**Fix.** A refused one has none.

**Cost.** None.

**Test.** `test_history_says_what_is_not_known_and_links_only_to_reports_that_exist` in tests/api/test_console.py.
