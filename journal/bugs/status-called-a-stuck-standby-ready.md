# `status` called a standby ready that no switch could have reached

**Found by** an independent check of the operator's tools.

**How it showed.** One of the standby's lanes had failed for ten seconds, or the standby had no record of an adopted bucket's first copy. `check` named both, and `status` said `ready`.

**Cause.** Only `check` and a switch asked about either.

**Fix.** The routine look at the first shard asks for the record too, every 5 s. A lane whose work fails is among the standby's problems, while the writer is ready. Without that condition the loss of the writer, which stops every copy, would have made the standby look unfit for a failover. An armed failover does not go by this verdict.

**Cost.** One more query every 5 s if a bucket is adopted. While a watermark stands still, one more call a second to that site's auditors.

**Test.** `test_status_calls_no_standby_ready_that_has_no_record_of_a_first_copy`, in tests/simulation/test_whole_guests.py, and `test_a_neighbour_takes_a_stuck_lane_and_check_and_status_name_it`, in tests/simulation/test_duties.py.
