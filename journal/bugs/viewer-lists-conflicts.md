# A viewer could list conflicts through a report

**Found by** an independent check of access.

**How it showed.** The routes for conflicts gave a viewer 403, but a report's lines and its export gave the same keys and actors.

**Cause.** Only the route's right was checked, and a report is open to viewers.

**Fix.** A viewer's listing leaves those lines out, and asking for them gets 403. The totals still count them, and the summary says why they are not listed.

**Cost.** A viewer's export is not the whole report.

**Test.** `test_a_report_lists_conflicts_only_to_an_operator`, in tests/api/test_http.py.
