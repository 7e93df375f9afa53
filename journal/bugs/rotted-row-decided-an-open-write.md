# A failover counted a rotted row as here

**Found by** an independent reading of `3a7761a9`, which no release had.

**How it showed.** In the simulator, the row of a write that the journal left open had rotted at the standby. After the failover its key could not be read, and the report did not list it.

**Cause.** To spare a wait for the replica, the promotion had come to ask for the rows' sizes, and that query does not look at their checksums.

**Fix.** It still asks only the primary, but for the intact rows. Such a write is listed as maybe lost again, and its key serves the revision before. A row that rots after its commit was journaled is
still left to the comparison.

**Cost.** The promotion reads the open writes' rows, as it did in 0.7.0. That was not timed.

**Test.** `test_an_open_write_whose_row_has_rotted_is_listed_and_its_key_can_be_read` in `tests/simulation/test_rotted_rows.py`, and `test_the_intact_sizes_leave_out_a_row_that_has_rotted` in `tests/stores/test_postgres.py`.
