# The resend of a lost write was acknowledged, and nothing was written

**Found by** an independent check of the core, on the code that followed 0.4.0.

**How it showed.** The writer's database was refilled from the standby, and three puts were rightly listed as lost. Their resends got 200 with the lost versions.

**Cause.** The standby has idempotency keys from the journal, ahead of its rows. A full copy took them without their versions, by which a loss forgets them.

**Fix.** `Rows.requests` gives each key's version as well as its answer, and the copy keeps both.

**Cost.** Adapters for rows must return the third value.

**Test.** `test_a_request_that_was_copied_with_its_version_is_forgotten_when_its_write_is_lost` in the contract suite.
