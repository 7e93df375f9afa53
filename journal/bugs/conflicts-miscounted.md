# `status` counted fewer conflicts than the list had

**Found by** an independent check of the operator's tools, which saw 93 against 95.

**How it showed.** The count was too low when one key had two conflicts in one report, or a conflict beside an open finding. Reading the code showed two more effects. A page of `conflicts list` that ended between a key's two conflicts left the second out. And a conflict that no line showed was not looked after, if it was the shard's only one.

**Cause.** They went by the report's lines, of which a key has one. The list goes by each write's finding.

**Fix.** `status`, the repairs' summaries and the safekeeping count findings. A page always ends with a whole line.

**Cost.** The count reads one index entry for each conflict.

**Test.** `test_two_conflicts_of_one_line_are_both_counted_and_are_not_split_by_a_pages_end` in tests/simulation/test_conflicts.py, and `test_each_conflict_is_counted_though_its_line_shows_another_finding` in the contract suite.
