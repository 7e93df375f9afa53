# The independent check of the applier, the copying and the cells

A model that had not written them read each change before it landed, and compared it with the code that it replaced. Each suspicion was then tried on the unchanged change, with 185e0232 as a control. **No lab or seed ran in this check.** The trials were scripts for the simulator and one stand-in for S3, and a change with no find below was only read.

## What was shown

| Change | Sequence | Seen | Control | End |
| --- | --- | --- | --- | --- |
| One applier | An auditor has no content store yet, as in a rolling restart that adds one. | The content watermark passed a put that nobody had looked for. | The lane stalled. | Fixed |
| The quicker comparison | A bucket holds only the folder marker `v1/`. | The listing never ended: 2,272 requests in 4 s. This was K116 again. | It ended after two. | Fixed |
| The way back through a scribe | The new site's bucket is full, and the old site's application and controller have stopped. | Writes went back to a site that took none, and the switch said that they had been switched back. | They stayed, pages were acknowledged, and it needed attention. | Removed |
| Shared trial writes | At 8 shards, one refuses every guard's writes once the new site has opened. | The switch said `done`. Only some guards had tried that shard, so its outage passed for a partial one. | It went back, as it did at 4 shards. | Not landed |
| The way back from the old site | The new site's guards and controller die just as it opens. | No put for 70 s, and no outcome. | The same. With the controller alive, it goes back. | Still open |

The first four have one cause. The old code was safe by something that did not look like a safeguard: a `KeyError`, a filter on names, a controller's check, and every guard trying every cell. Listing what each removed line had prevented found more than reading the new lines did.

## Found by reading

| Change | Find | End |
| --- | --- | --- |
| The way back | One that had been checked could start over after its switch's hooks had sent traffic to the other site. A short cut could pass for a failed trial. | Fixed |
| Replication by the journal | The sweeper still assumed one Cassandra. Bare pages waited for the lanes' rest. | Fixed |
| Notices and the census | Calls to a frozen auditor tripped no breaker, so each cost a promotion 0.25 s. | Fixed |
| Locks at the standby | A change of schema that only queued behind a reader held replication for good. A failover would have ended a `pg_restore`. | Fixed |
| Locks at the standby | A prepared transaction, or a superuser's session when the harness is none, cannot be ended. | Open |

Reading found no broken promise in the sieve, the relays' parcels, the followers' lists or the census.

## Wrong guesses

- We expected shared trial writes to let a switch pass its check. It was still refused, since any guard's failure stops it there. Only the trial after the move was blind.
- We expected a parcel that lands after its put's refusal to be applied. The guard makes that refusal safe whatever was shipped.

## Changed tests

No test from before these changes became weaker. Two new ones were eased after their first form:

- tests/simulation/test_cell_costs.py held a cell's notices constant, and now only holds all notices below the cells times the cache nodes.
- tests/readiness/test_changing_replication.py now lets any of several small pages arrive during a stall, and lets a bare one answer 503 as well as 404.
