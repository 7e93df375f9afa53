# Choosing the stores and libraries

Every figure here comes from a throw-away prototype, not from siteswitch. They were taken in January 2027 on one shared
32-core machine, through a proxy link of 80 ms and 200 Mbit/s. Apart from the first table, most are single runs, so trust
only large differences.

## Rows: PostgreSQL with logical replication

The database sets the floor under the write pause, so we timed six ways to move its primary. Each figure is the longest
gap between acknowledged writes in one run, at 2,000 transactions/s with no synchronous replica.

| Method | Gap, ms |
| --- | --- |
| Patroni 4.1, `demote-cluster` then `promote-cluster` | 4817, 3884, 4726, 4724 |
| Patroni `switchover` in one cluster over both sites | 2823, 2520, 2780, 2548, 2699, 2496 |
| Physical replication, with a clean shutdown by hand | 323, 398, 421, 380 |
| Physical replication, fence then promote | 119, 225, 181 |
| Logical replication, fence then poll the far side | 200, 187, 126, 126 |
| Logical replication, with a replicated row that opens the far side | 63, 45, 42, 45, 43, 56 |

Tuning Patroni barely moved its figures. The fast physical method left a rewind of 26-35 s and 570-780 MB. Logical
replication needs neither a restart nor a rewind, and sent 2.5 KB for each transaction against 5-9 KB. One subscription
applied 32,000-43,000 transactions/s on an uncapped link. We chose it, and left Patroni to manage the nodes inside a
site, where losing the primary stopped writes for 7-14 s.

It has costs. It carries no DDL and no sequences, and the prototypes hit these traps:

- With a subscription's default, `synchronous_commit = off`, a failover inside the receiving site lost 3,000
  transactions without a word, in all three tries. With `on` nothing was lost, but one subscription could not keep up
  with 2,000 transactions/s. Four could.
- A failover slot works only after the replica shows it as synced and no longer temporary.
- An old primary that comes back without a rewind keeps its slot, which stops slots from syncing.
- `pg_rewind` copies the peer's `synchronized_standby_slots`.

## Rendered content: Cassandra 5

It is the last-write-wins store that the problem describes, and its own loose replication is what the harness has to
bound, so that replication stays on. It was the one part with no prototype. We chose the acsylla driver because it
installs from a wheel and can be awaited without a wrapper.

## Files: any S3 store, and Garage in the lab

With 1 KB objects on 3 cores:

| | Garage 2.2 | SeaweedFS 4.18 | MinIO 2025-01 |
| --- | --- | --- | --- |
| Time to start | 0.4 s | 16 s | 0.4 s |
| Idle memory | 25 MB | 118 MB | 118 MB |
| PUT/s | 5,000, or 730 with fsync | 4,600 | 1,300 |
| HEAD/s | 41,000 | 23,000 | 12,000 |
| Syncs before it answers | when asked to | not seen | yes |
| Losing one node of three | no write failed | 11-24 s without writes, if it led | not tried |
| Conditional PUT and DELETE | ignored without an error | both work | PUT only |

Garage starts fastest, is smallest and can be made durable. MinIO's project is archived. The differences also set a rule:
the harness relies on no conditional request and no listing order. SeaweedFS did not list in byte order, and two of the
three listed `x` and `x/y` wrongly.

For a client, obstore made 13,600 HEADs or 9,100 PUTs for each second of CPU, and aiobotocore about 800.

The alternative to a journal is a scan. `rclone check` compared about 50,000 objects/s, which comes to 2.2 hours for 400
million.

## Cache: Valkey, through valkey-glide

Web requests/s on one core, each making one 4 KB cache read:

| Server | Requests/s |
| --- | --- |
| granian, RSGI | 21,000 |
| granian, ASGI | 18,000 |
| aiohttp | 12,500 |
| uvicorn with Starlette | 11,000 |

redis-py in place of valkey-glide cost about a third. Reading from the process's own memory gave 45,000. The web server
was measured again later, with a different result: see [web-server.md](web-server.md).

## The lab's set-up and link

py-rattler installs conda-forge's builds from Python alone, about 400 MB for PostgreSQL, Valkey, etcd, rclone, Java and
Maven. The machine had neither netem nor toxiproxy, so we tried a proxy on uvloop. It held a cap of 1,000 Mbit/s with 12%
of a core, and was saturated near 23,000 small messages/s.
