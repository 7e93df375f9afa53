# Watermarks stood still between the upgrade of the auditors and that of the scribes

**Found by** an independent check of the operator's tools.

**How it showed.** With two shards, from 0.3.0, `status` called 20 files at risk though the standby served them all. It ended when the scribes were upgraded.

**Cause.** An auditor reports some shards at a time, and takes the published marks for the others. A scribe of 0.3.0 does not add up the shards, and publishes only that minimum, which so could never rise.

**Fix.** While the journal has no id, which shows a scribe of 0.3.0, the auditor reads the other shards' marks from their databases.

**Cost.** During that step each report reads every shard, as 0.3.0 did.

**Tests.** The two tests with several shards in tests/packaging/test_upgrade.py, which `make drills` runs.
