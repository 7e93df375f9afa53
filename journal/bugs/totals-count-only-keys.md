# A report's totals hid the writes behind a key's line

**Found by** an independent check of the manual's limits (K148).

**How it showed.** A key with a conflict and a write that was lost for good counted as one conflict.

**Cause.** Only lines were counted.

**Fix.** The report also has `writes`, by state, and its summary says so wherever the keys understate bad news. `counts` and `states` still count lines, as programs expect.

**Cost.** Each look at the totals reads the report's findings in the database.

**Test.** `test_the_totals_count_a_write_behind_its_keys_line`, in tests/api/test_http.py. See also tests/stores/test_casebooks.py.
