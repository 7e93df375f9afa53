# K89: with a fast clock at the old site, `report` showed an older audit

**Found by.** An independent check of switches, failovers and repairs.

**How it showed.** East's clock was ten minutes fast. After an audit there and a failover that lost a page, `report`
showed the audit: complete, with no lines.

**Cause.** Operations were sorted by the wall clock of the controller that took the order. So were `history` and the
turns of two rejoins.

**Fix.** Each records where the journal stood, and a failover the entry that it opened. The casebook sorts by that. See
[orders that meet](../orders-that-meet.md).

**Cost.** A column in the casebook, and one more read of it for each order.

**Test.** tests/simulation/test_rival_orders.py, `test_the_latest_report_is_the_latest_in_the_journal`, and the
casebook's contract.
