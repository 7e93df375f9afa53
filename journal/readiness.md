# Readiness

## The problem

Five pieces of code each judged a part of a site: `check`, `status`, the checks before each move, and the health endpoints. All of them
only read, over connections that were already open, and most took silence for health. So a full bucket, a database with no free connection
or a dead scribe passed, and moves ended on such sites. `/readable` looked at the lease alone.

## What we chose

One module of pure functions (`protocol/readiness.py`) gives the verdict, and everything else only looks.

| Question | Options | Choice |
| --- | --- | --- |
| Who tries the stores? | The controller, as before; or the auditors | The auditors. A controller would hold connections to every store of 40 cells at both sites, and its checks across the link took 40 round trips. The call names the stores, so any auditor can take any, and a controller stands in when none runs. |
| When? | On demand; or all the time | All the time, and again on demand for `check` and a switch. On demand alone, `status` would wait for every silent node just when it is needed most. |
| How are guards known? | A port on each; through the keepers' leases; or a check-in | A check-in with the site's controllers. Applications open no port, and relays hide guards from the keepers. The call is held open, so a roll call reaches every guard at once, and a switch learns in milliseconds whether they are alive and what their own credentials can do. |
| What do health endpoints ask? | The controllers' verdict; or the process's own trials | Its own. Otherwise a dead controller either takes the site out of service or leaves a stale answer, and a process's own faults go unseen. |
| How is an old address found? | Every process calls every keeper; or compare addresses | Compare digests with the place's controller, and call only the nodes that differ. Addresses may differ for good reasons, so a difference alone is no fault. And 240 guards calling the keepers is what relays exist to avoid. |
| What is the write after a move? | A real key; or a write that is refused at its last step | The refused one. See below. |

**The write after a move** makes its intent safe, stores its body, passes the fence and the floors, and then fails a condition that nothing
satisfies. A committed one would leave a key or a tombstone among the application's own for good, and would show in later reports and audits.
The insert that it skips is covered by the trial that rolls its row back and waits for the disk and the replica, which runs again beside it. Each auditor makes these writes for its own cells, with a guard of its own. The
application's guards were the other choice, but 240 of them trying 40 cells is 19,200 writes just as the site opens.

## What it costs

Counted in the simulator, with 40 shards, 40 auditors and 120 web processes at each site, 355 processes in all, and 80 ms between the sites:

| | |
| --- | --- |
| Calls that each controller makes at rest, a second | 213, and none to a store |
| Check-ins that each controller takes, a second | 60 |
| `status`; `check` | 0.09 s; 0.19 s |
| A switch's check; its writes through a guard | 0.27 s; 0.11 s |

On a small lab at rest, twelve switches each, on a machine that was busy with other work:

| | Load average | The whole operation | The write pause |
| --- | --- | --- | --- |
| `ed9a5ba` | 57 | 0.76 s at the median (0.70 to 1.25) | 0.052 s (0.048 to 0.123) |
| With the trials | 107 | 0.93 s (0.83 to 1.36) | 0.060 s (0.055 to 0.097) |

Nothing new runs between the fence and the opening. On `ed9a5ba`, `check` and the dry run both passed with a full bucket, with no free connection, with
one copy of `system_auth`, and with the scribe, the controller, the auditor or the replica dead. `/readable` stayed 200 with the database dead.

## Who owns a store

A store's record is worth little unless two deployments with the same site names differ in it.

| The deployment's id | Against it |
| --- | --- |
| A name in the configuration | It is copied with the file, which is how staging comes to point at production. Files of 0.3.0 have none. |
| The certificate authority's key | Replacing the authority would lock a deployment out of its own stores. Two deployments may share one. |
| **Random, in the journal's state** (chosen) | A process must ask a keeper once. Keepers that start empty must learn it again. |

They learn it from the writer's own databases and from no other store. Otherwise a new deployment would take on the id of the one whose bucket it
was given by mistake. Each adapter compares the record before its first call, so no caller can forget to. While no keeper can tell the id, only the site and
the shards are compared, and again at every call: refusing then would keep `check` and a restore from their stores.

## Departures from the design

- A failover is still refused if the site has never had a whole copy of the rows. It would seal a writer that may be alive, and could then serve nothing.
- The auditors try every store on new connections. Each guard does so only for PostgreSQL, with its own credentials. S3 checks them at every request
  anyway, and Cassandra's driver has crashed processes as it closed a session, which we would not risk in every web process just before a move.

## What we got wrong

- Replacing one object is no trial of a bucket. Garage counts only growth against a quota, so the trial writes a new object and removes it.
- The write after a move was at first an ordinary open intent until its guard said that it was refused. When its shard was dead, or its scribe died,
  reports listed it as maybe lost. The scribe now records it as refused in the same entry as its intent.
- We first made a site with no auditor unfit to take over. It is not: the scribe drains by itself, and refusing would keep an operator from moving
  off a failing site.
- We first meant to tell versioning and expiry from the answers to ordinary requests. Those show neither a suspended bucket's old versions nor
  Garage's lifecycle rules. The client library cannot read a bucket's settings, so botocore signs two requests of our own.
- The manual told operators to wait for `check` between the restarts that apply a change. A `check` that notices unloaded files would never let
  them go on, hence `--rolling`.
