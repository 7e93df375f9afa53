# A second restore split the sites over a refused delete, or undid one that a rival history had kept

**Found by** scripting a sequence that we had [only reasoned about](standby-keeps-a-refused-write.md), and then its other orders. It has not been shown on real stores.

**How it showed.** A delete got no answer. The writer's database was restored to before it, so the scribe refused it. Then came a forced failover and a second restore of that database.

| Order | What was served |
| --- | --- |
| The other site takes over, knowing of the refusal. The refuser gets a backup with the tombstone, and rejoins. | "Not found" at the refuser, and the key at the writer |
| The refuser goes on alone, and gets that backup before the rejoin. | "Not found" at both, though the delete had been refused |
| The other site goes on without hearing of the refusal, and applies the delete. The refuser's history wins, and its rejoin carries the delete over. It is then restored. | The deleted key came back. |
| The same, but the second restore comes before the fork. | The deleted key came back. |

**Cause.** A restored refuser records its refusal as a loss, which bars that version for good. It guessed from the void ranges whether a rival history might have kept the delete, and then recorded nothing.
That guess was wrong both ways. Most void ranges have no rival, the state forgets them after the rejoin, and there is none before the fork.

**Fix.** The guess is gone. A refusal counts unless the journal upholds that delete further on, as it does for each one that a rejoin carries over.
An upheld delete also lifts a loss that the refuser has recorded already, through `Rows.lift_undone`. So do a rejoin and a full copy, for each refused delete whose tombstone the other site holds.

| Other way | Why not |
| --- | --- |
| Erase the tombstone, and record no loss | Two auditors may run one lane, and the slower would erase a delete that the other had just upheld. |
| Only lift, and not look ahead | Each lane applies refused deletes, so one that trails would bar the delete again. |
| Only look ahead, and not lift | The loss may have been recorded before the fork. |
| Lift only for upheld deletes | Built first. If the rival's history wins, nothing is upheld, and the rejoin set its delete aside as disputed. |

**Cost.** A lane that meets a refused delete from before the last failover reads the rest of the journal once. Each rejoin makes one more query of each shard.

**Test.** The last three in tests/simulation/test_refused_rows.py. Each row of the table fails without the fix.
The simulator's rule of custody looks for a refusal on the keepers' disks, so it raises a false alarm once the journal has been collected. These scripts therefore judge by what the sites serve.
