# A schema that another role made first was taken for the harness's

**Found by** an independent audit of who can run code as the harness.

**How it showed.** A role made `siteswitch_tables` with a view `format`, and the auditors read it.

**Cause.** Nothing looked at a schema's owner. The search path also led into such a schema before any check.

**Fix.** The first statement on each connection, each later vetting and the installer refuse any of the three schemas whose owner lacks the harness's rights. That statement finds nothing by the search path. Each test of whether the tables' schema is installed asks for its owner too.

**Cost.** A role that may create schemas can stop the shard, until its schema is dropped. A process that has been reading tables trusts the schema until its next vetting, which leaves up to 5 s after an operator has dropped it.

**Test.** `test_a_schema_that_another_role_has_made_is_not_taken_for_the_harness_s`, in tests/stores/test_planted_code.py.
