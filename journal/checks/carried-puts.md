# An independent check of carried puts

A model that wrote none of the code tried to break carried puts, the repair that a failover starts, the keeper's bookmark, the database's takeover and the gateway.
It found seven faults, three of which lost an acknowledged put with no open line. All seven came from reading the code and then scripting a second fault in the simulator.
None was reproduced on a lab. The checker's own scripts are not in the repository.

An *early* put is a carried put that is acknowledged before its outcome is safe.

## What broke

| Steps | What happened | Afterwards |
| --- | --- | --- |
| East and the witness acknowledge an early put, and both stop. West goes on alone. East returns with its keeper, but with an old or empty database. | `rejoin` said `done`, and no line named the put. | 645edc9: it stays listed as `maybe_lost`. |
| East dies after an early put, and the witness reboots, so the report is incomplete. East returns on a copy from just before the commit. | `rejoin` closed the line as never acknowledged. | 645edc9: the line stays open. |
| A keeper has two snapshots from while it was cut off. It runs on the earlier, and later gets the other back with its database. The writer dies. | The later snapshot had more ticks, so the bookmark passed it. The report was "complete, 0 keys", with a put missing. | 4643aac: the failover is refused without `--confirm-down`. |
| A conditional delete loses a race to an early put. East dies before either outcome is safe, and the witness reboots. | The failover leaves the put out, and applies the delete. After the rejoin the key is absent, and the put is a conflict. | **Open at a676050.** |
| The guard dies after an early put, and the writer's database comes back empty. | The put was listed and not served, though the keepers had its parcel. | 9515a7d: it is served. |
| An idempotency key is used again once it has expired, while its old revision is kept. The writer dies. | The early put was listed and not served. | 645edc9: it is served. |
| An early page lists a conditional upload whose outcome never leaves. The writer dies. | The page was called carried, and gave 503. | 9515a7d: it is no longer called carried. |

The first two had one cause. The rejoin still held that a put with no outcome in the journal had been acknowledged to nobody.
With the outcome made safe first, the same scripts passed. Even now, an incomplete failover only lists an open early put, so it is gone if its own site's database is.

## The search and the labs

**A search in the simulator.** Bursts of puts, conditions, deletes and resends went to three keys, while parcels and outcomes were delayed or dropped. Each burst ended in a failover,
a restore, a restart, a switch or a dead scribe, up to three times a seed, and often with a second fault inside the recovery. It ran for about 35 minutes, on several commits.
Three runs counted 256 seeds, and three others were stopped by a timer before they gave a count. Four seeds failed:

- Two had the open fault's steps: an uncommitted delete removed a put after the witness rebooted.
- One applied a resend twice. The simulated database kept one version for each request, where PostgreSQL keeps each. 9515a7d changes the simulator.
- One dropped a stranded try that nobody had acknowledged. It was read as harmless, and not traced further.

The search found nothing in the product that the scripts had not.

**Labs.** A recorder that shares no code with the project's judge kept each request and answer. It looked for refused or deleted data being served, wrong bytes, stale reads at the writer,
two successes on one version, and one write under two versions. At the end it read every key at both sites.

| Lab | Faults, under load | Result |
| --- | --- | --- |
| `small`, carrying, at fc17adc: 10,482 write requests and 47,953 reads | Four failovers with stores stalled: one back to a site that had not rejoined, and one after the witness was wiped. Two switches, a restore with the guards dead, and links of 2 Mbit/s. | No offence, and both sites read alike. No line called an acknowledged small put lost. |
| The same run | The standby's keeper restarted, lost its bookmark, and was restored, all with the witness down. | Writes went on after the restart. After the other two they waited for the witness. |
| The same run | A failover left 18 keys dangling, and the old site's stores still answered. | 12 s after the stall ended, none of those lines was open. |
| `ha` without Cassandra, before carrying, at 23945ff: 3,571 write requests | A deposed primary woke without its Patroni. A primary died after dropping its replica, and another just after taking over. Pauses of 0.6 to 0.9 s. | No offence. |
| The same run | The new primary's only copy was restored. | Acknowledged writes were lost, and 14 findings opened. **The two were not matched key by key.** |
| `ha`, carrying, at a676050: 6,296 write requests and 27,445 reads | Takeovers with dead guards, frozen scribes and keepers, the only copy restored, and the writer destroyed during a takeover. | No offence, and both sites read alike. The restore stopped writes for 37 s. |
| The same run | Every link was capped at 0.7 Mbit/s for about 9 s. | **No write was acknowledged for 8.4 s,** while `status` said that writes were up. There was no run without carrying, so the cause is unknown. |
| The gateway, at a676050: 1,341 transactions and 266 deletes, by psycopg and asyncpg | The gateway was killed, stopped, and frozen through a switch. The database was killed and restored. A failover and a rejoin. | Both sites had each acknowledged transaction, no refused one and no part of one. No read showed a deleted row. |

## Not covered

- The fall back to bare puts was never seen on a real thin link. At 2 Mbit/s this light load was still all carried.
- Peak load, full keepers, damaged parcel files, real power cuts, upgrades, and deployments without a witness.
- Resends after a site goes on alone had only the search. The early repair had only the search and one lab step.
- The gateway with drivers in other languages, and with hostile input.
