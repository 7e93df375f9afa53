# K52: a move before a migration's `adopt` served changed values with a complete report

**Found by** an independent check of adopted tables and Django, used as an application would, by an independent check of scenarios drawn from public bug reports, and by an independent check of faults that the project's records had only reasoned.

**How it showed.** A price of 500 read 50000, every random token differed, and 19.49 became 19.00 after a column was narrowed and widened.

**Cause.** A rewrite fires no trigger, and the two sites' shapes were compared only with each other.

**Fix.** Each database keeps the description that `adopt` last compared. While a table differs from it, a switch is refused and a report is incomplete. The writer's change goes into the journal before any commit that builds on it, and aborts a switch that is already draining. See [the design](../unverified-tables.md).

**Cost.** Any migration now needs its `adopt` before a switch, even one that changed no value. Each commit reads the catalog for the tables that it wrote to. A change that no commit has followed reaches the journal only with an auditor's next round, so a writer that dies within about a second of it leaves the tables as they were before it, with a complete report.

**Test.** `test_a_column_that_was_narrowed_and_widened_holds_back_a_switch`, `test_a_failover_s_report_names_a_table_that_has_changed_at_either_site` and `test_the_report_is_complete_again_once_adopt_has_compared_the_table` in tests/adoption/test_migrations.py, and `test_a_switch_is_aborted_if_a_table_changes_while_it_drains` in tests/simulation/test_transactions.py.
