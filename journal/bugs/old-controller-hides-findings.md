# Open: in mid-upgrade, a controller of 0.3.0 does not show other shards' new findings

**Found by** an independent check of the upgrade.

**How it shows.** With several shards, between the upgrade of the auditors and that of the controllers, `status` and `report` leave out what the auditors record for any shard but the first. Nothing is dropped, and the lines show once the controllers are upgraded.

**Cause.** Release 0.3.0 kept all findings in the first shard, and reads no other.

**Why it is open.** The old program cannot be changed. The auditors could record each finding in the first shard too, but they cannot tell when the last old controller has gone, so every shard would depend on the first for good. That was not tried.

**Test.** `test_a_controller_of_0_3_0_sees_what_upgraded_auditors_record` in tests/stores/test_released_findings.py, expected to fail.
