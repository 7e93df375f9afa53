# Failing back to a site that wrote alone omitted its writes

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** The report said complete, with no key, while 150 pages were missing. Most were then destroyed.

**Cause.** The promotion voided the site's own rows. Those losses are in no journal, and the report read stored losses only below its window.

**Fix.** The report also reads the stored losses in each void range, and none is released without an end.

**Cost.** None measured.

**Test.** `test_failing_back_lists_what_the_site_wrote_alone` in tests/simulation/test_custody.py.
