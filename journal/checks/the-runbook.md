# A check of the runbook

An independent check of commit 18272c12, on small labs and a very busy machine. Clients wrote between the faults, not during them. Each case ran once, unless a count is given.

## Finds

None lost data.

| Trigger | What happened | Runs | At 63265259 |
| --- | --- | --- | --- |
| A fenced site returns with an empty bucket (F6). | `status` and the dry run gave 0 keys at risk. A failover to it left a file unavailable. With whole disks, the 0 was true. | 2 of 2 | Fixed |
| One of two shards is frozen (K216). | `report --operation damage` gave no totals. No control was run. | 3 of 3 | Fixed |
| One is frozen or killed (K216). | Plain `report` printed totals and exited 6, where the manual said 5. Before the rejoin, it said that the frozen database "may have gone backwards". | 4 of 4 | Unchanged |
| Two places' keepers start empty before the writer goes on alone (K200). | Writes were down, and `check` advised only starting keepers and waiting. Going on alone ended it. | 2 of 2, seen after 10 s | `check` names the command |
| A job's warden alone is frozen (J1, J2). | A switch ended `done`, and the old job ran on. In the longer run, both sites' jobs worked 15 s later. `run` never kills a late warden. The control held. | 2 of 2 | Not run |

## What held

| Bugs | Cases |
| --- | --- |
| K196, K197, K202 to K205, K208, K212 | Their ten existing scripts. |
| K198 | Three starts with late auditors or stores, one in a shuffled order, and the upgrade of a deployment that 0.6.0 had left waiting. |
| K199 | The writer was lost before the old site had the key. That site withheld its tables, and the rejoin restored them. A first run lacked `--confirm-down`, and showed nothing. |
| K200 | The lone writer restarted beside two empty places. |
| K201, K207, K209 | `report` at a cut-off site, the target's death in a `pause` hook, and dry runs. |
| K210 | Five failovers whose scribe and controller were killed, some with the keeper or database. One more with `--accept-backup`. |
| K211 | Children under `setsid`, `timeout` and a double fork, with `run` and its warden killed or `run` frozen. |
| K214, K215 | In Chromium, a healed link disarmed the Give up dialog in 2 s, and the API refused. The result counted the three lost files. |
| K216, K217 | The console showed the other shard's conflicts, and its lines after 15 s. `explain` named the missing file. "Compare again" kept the reason, and Next showed the page's top. |

One lab went from 0.6.0 through the upgrade, `leave_out`, two switches, a failover and four of the runbook's restores. Both sites had the expected rows at all seven stages.

## Not checked

K206, whose script was stopped for time, the rest of K217, Patroni, `pg_basebackup`, and the upgrade's grants.

## Leads

- Before a site's auditors had first run, a failover to it was refused with "west's database does not answer", though that was running.
- In K199's case, the messages blame a restored database, and none was restored.
