# K163: `adopt` erased a table that was left out

**Found by** an independent check of the manual.

**How it showed.** With `tables = ["*"]`, `--overwrite-standby` deleted the standby's own rows of a table in `leave_out`.

**Cause.** `leave_out` only silenced a warning.

**Fix.** One function decides what is wanted, for `adopt`, a switch and a failover's report. `leave_out` wins unless the pattern in `tables` is narrower. Plain subtraction would have stopped `["shop_*"]` beside `leave_out = ["*"]` from adopting anything. `adopt` refuses a left-out table that is adopted already.

**Cost.** None.

**Test.** `test_each_site_keeps_its_rows_of_a_table_that_is_left_out` in tests/adoption/test_left_out.py.
