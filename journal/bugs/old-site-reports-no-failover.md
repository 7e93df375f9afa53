# The old site said that no failover had run

**Found by** an independent check of the commands (K201).

**How it showed.** With the writer's controller down, `report` was complete and empty, though five files were lost.

**Cause.** A failed copy of the other site's records was ignored.

**Fix.** Reports and conflicts are given only by a writer that a quorum confirms, or after a copy. Otherwise the counts are null, and the history is marked.

**Cost.** A round trip for each request, and no report at the standby while the writer is silent.

**Test.** `ask_the_old_site`, and `test_without_the_writers_records_no_report_passes_for_complete`.
