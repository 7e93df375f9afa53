# K47: a transaction that began at the standby committed after a switch

**Found by** an independent check of adopted tables and Django, used as an application would.

**How it showed.** West deleted a customer while east took an order for her. After a switch west's commit was acknowledged, and both sites held an order with no customer. Under load it took one switch. A statement that matched no row was acknowledged at the standby too.

**Cause.** Only the commit checked the fence. Rows are placed with foreign keys off, so they take none of the locks that would have made the cascade see them.

**Fix.** Placing rows, and being the standby, leave a time and a count in the database. A transaction that was open across either is refused. A write that matches no row must pass the same check, and ask the scribe. See [the design](../unverified-tables.md#who-may-commit).

**Cost.** A transaction that reaches the new site during a switch is refused and must be run again, where it used to wait. `expect_write` before it still waits. A write that matches no row costs one call within the site.

**Test.** `test_a_transaction_that_began_at_the_standby_is_refused_after_a_switch` and `test_only_the_writer_may_say_that_no_row_matched` in tests/adoption/test_placing.py. `test_a_new_epoch_at_the_same_site_refuses_no_transaction` guards the other side.
