# `audit` passed while an adopted table differed

**Found by.** Reasoned in the project's own records.

**How it showed.** Rows that were changed at the standby with the triggers off left the audit `done`.

**Cause.** It compared only the harness's copies of the rows.

**Fix.** It ends by comparing each site's tables with those copies, names a few rows of each table that differs, and needs attention.

**Cost.** It reads every adopted row at both sites. That part starts afresh if its controller dies.

**Test.** `tests/adoption/test_exactness.py::test_an_audit_finds_a_row_that_was_changed_behind_the_triggers`.
