# A transaction that was left out replaced an acknowledged row

**Found by** the simulator, in seed 39.

**How it showed.** After restores and an incomplete failover, neither site had an acknowledged row. Its finding said that a later write had replaced it, and that write's said that it was left out.

**Cause.** A later lost write that had turned up counted as replacing the row, though its transaction had no outcome, and could still be ended as left out.

**Fix.** A row with no outcome replaces no row that a site still holds. At first that spared only rows known to have committed, but a `maybe_lost` row may have been acknowledged too. It also left open for good a row that no site has, which now ends once the later row's conflict is settled.

**Cost.** Such a row may have two conflicts where it had one.

**Test.** `test_a_transaction_with_no_outcome_replaces_no_acknowledged_row`, in tests/simulation/test_lost_keys.py. See also that seed.
