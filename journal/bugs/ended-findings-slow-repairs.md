# Each repair read every finding that had ever ended

**Found by** a review of the code.

**How it showed.** With 3 million ended findings in a shard, one look for the open ones took 2.0 to 3.8 s on a busy machine. At about 5 s the call fails, and so would each repair and `conflicts list`.

**Cause.** Findings are kept for good, and there was no index by state.

**Fix.** Partial indexes hold the open findings and the conflicts. The same look took 0.3 to 27 ms. Nothing is pruned, since old reports are read from those rows.

**Cost.** Up to three more index entries for each finding while it is unsettled.

**Test.** `test_unsettled_findings_are_found_without_reading_those_that_have_ended` in tests/stores/test_postgres.py.
