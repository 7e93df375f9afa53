# A rolling upgrade with several shards destroyed conflicts

**Found by** an independent check of the operator's tools.

**How it showed.** After the auditors of 0.3.0 were upgraded, half of the conflicts lost their rows at both sites. A failover at that stage listed half of its keys.

**Cause.** New auditors moved findings out of the first shard, the only one that a controller of 0.3.0 reads. It then released every loss of which it saw no line.

**Fix.** A finding that moves to its own shard stays in the first one too, marked so that this release leaves it out. `release_losses` skips every loss that has no recorded end, whoever asks.

**Cost.** The first shard keeps a copy of what 0.3.0 stored. Nothing is released while an old controller leads. Such a controller does not show what upgraded auditors record in the other shards, which is `damage` and a promotion's `stale` and `resurrected` lines.

**Test.** `test_conflicts_stay_whole_and_in_sight_of_both_releases` in tests/stores/test_released_findings.py, which runs the code of both releases.
