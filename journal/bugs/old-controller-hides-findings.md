# In mid-upgrade, a controller of 0.3.0 did not show other shards' new findings

**Found by** an independent check of the upgrade.

**How it showed.** With several shards, between the upgrade of the auditors and that of the controllers, `status` and `report` left out what the auditors and scribes recorded for any shard but the first.

**Cause.** Release 0.3.0 kept all findings in the first shard, and reads no other.

**Fix.** While such a controller may run, each finding also goes to the first shard, marked so that this release leaves it out. The first upgraded scribe notes in the journal that there may be one.
It clears the note once every controller of both sites has answered a call that 0.3.0 does not know.
A copy by the auditors every two seconds would have needed no note, but would have come too late for a failover's own report.

**Cost.** Two more calls to the first shard for each batch of findings, until then. No shard depends on the first: if that is down for 3 s the copy is left out, and those lines show only once the controllers are upgraded.

**Tests.** `test_a_controller_of_0_3_0_sees_what_upgraded_auditors_record` in tests/stores/test_released_findings.py, and `test_a_failover_in_the_middle_of_an_upgrade_lists_every_shard_s_keys` in tests/packaging/test_upgrade.py.
