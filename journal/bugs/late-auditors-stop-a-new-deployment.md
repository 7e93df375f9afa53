# A new deployment never took a write if its auditors started late

**Found by** an independent check of the documented limits (K198).

**How it showed.** On empty disks, the auditors started 2 s after the first epoch had opened. Each site then waited for the other's whole copy, for ever.

**Cause.** Only an auditor gave the first writer's rows their first watermark, and only while the journal had no intent. After any intent, even a trial write's, a database with no watermark counts as emptied.

**Fix.** The scribe gives that watermark itself, if need be, before it grants the first intent. A deployment that 0.6.0 left waiting gets it once the journal shows that it has every intent, and that each was refused. See [the design](../first-starts.md).

**Cost.** Until the auditors first report, the first intent waits for one look at each shard.

**Test.** `test_a_new_deployment_takes_writes_though_one_was_tried_before_its_auditors_started`.
