# An independent check of clients under takeovers, and behind balancers

It checked commit 3391a074, on a shared machine whose load was between 40 and 140. So the rates were low.

## What ran

| Run | Faults | Result |
| --- | --- | --- |
| An `ha` lab without Cassandra. Both sites ran the SQL and S3 gateways over TLS, Django under WSGI with kept connections, and Django under ASGI with a pool. | 6 database takeovers, of which 2 came during a switch and 1 with a failover. In all, 3 switches and 2 failovers with their rejoins. | 1,027 writes were acknowledged, 79 refused and 23 unknown. None of 8,549 reads, the final ones included, was wrong. |
| Four S3 clients appended to one file with `If-Match` and botocore's resends. Two others changed its metadata. | A takeover, a switch and a failover | All 52 acknowledged appends were there once, and none of the 161 refused ones. |
| 24 editors behind haproxy-cells.cfg, with two cells and the stores over TLS | 10 switches, 6 of them with a stalling web process, and 2 failovers of a site that was cut off | All 6,640 reads showed the editor's own write. |

The first run's checker looks for a deleted or refused write that is read, a stale marked read, a lost write, half a transaction, and sites that end unlike.
It lets an unmarked read be stale, which covers every read at a gateway but the final ones. Its clients did not verify the gateways' certificates.

## Finds

**A new session of the SQL gateway reads a deleted row from a deposed primary.** `primary` named one address: HAProxy, checking Patroni with `inter 3s fall 3 rise 2`.
After the primary froze, both nodes counted as up for a while. A delete was acknowledged, clients logged in, and the old primary woke.
A session notes the server that the guard's connection found, and never asks its own.
It showed in 1 of 5 runs when the whole node woke at once, and in 2 of 2 when PostgreSQL woke half a second before Patroni. A third such run's verdict was not captured. It did not show in the one run that killed the primary.

**After a planned switch, the old site answers a marked read.** A web process stalled for 0.3 to 1.9 s across the switch. The new writer gave 201, and that process then gave 404 to a read with `Siteswitch-Site: writer`.
`Lease.outlast_old_writer` waits only after a failover. It showed in 6 of 10 switches with a stall, and in none of 8 without.
Those reads went straight to the process. Through the shipped balancers, it showed in none of 28 switches with a stall.

## Leads left

- Django never checks a connection that was made while its server was in recovery. Two tries with a demoted primary showed nothing. A replica that is then promoted, and later deposed, was not tried.
- Django notes its server once for each connection. Behind PgBouncer in transaction mode, a later query may reach another.
- A resend's repeated answer after a failover was not tried against marked reads.
