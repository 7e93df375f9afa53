# Plain `report` hid damage and what was given up

**Found by** an independent check of the commands (K204).

**How it showed.** It printed only that no failover had run, or an audit's empty list after a give-up.

**Cause.** The wording returned early, and a give-up did not count as news of its failover.

**Fix.** Unsettled reports are always named, and a give-up makes its failover's report the latest.

**Cost.** None.

**Test.** `give_up_after_an_audit`, and `test_a_plain_report_names_open_findings_though_no_failover_has_run`.
