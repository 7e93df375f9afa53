# Any login had its view read as the harness

**Found by** an independent audit of who can run code as the harness.

**How it showed.** A temporary view with a trigger named `siteswitch_insert` was read with the superuser's rights.

**Cause.** `watched_columns` knew adopted tables by that name, and `has_code_for_reads` found no code in a view.

**Fix.** Tables are known by `adopted`. Whatever is not an ordinary table is confined.

**Cost.** See [the design](../proving-plain.md#what-it-costs).

**Test.** `test_no_name_or_setting_of_a_caller_s_leads_the_harness_to_its_code`, in tests/stores/test_planted_code.py.
