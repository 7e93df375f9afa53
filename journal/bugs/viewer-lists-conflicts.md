# A viewer could list conflicts through a report

**Found by** an independent check of access.

**How it showed.** The routes for conflicts gave a viewer 403, but a report's lines and its export gave the same keys and actors.

**Cause.** Only the route's right was checked, and a report is open to viewers.

**Fix.** A viewer's listing leaves those lines out, and asking for them gets 403. The totals still count them, and the summary says why they are not listed.

At first the export left them out too, and the file then passed for the whole report. It is now refused while the report has a conflict, unless it asks for another state.

**Cost.** A viewer exports such a report one state at a time.

**Test.** `test_a_report_lists_conflicts_only_to_an_operator` and `test_a_viewers_export_is_whole_or_refused`, in tests/api/test_http.py.
