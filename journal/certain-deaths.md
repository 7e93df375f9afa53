# Deaths that are certain

## The problem

Two leases were waited out even when their holder was plainly dead. A killed web process held every delete for 3 s, and a killed primary stopped its shard for 20 s.
With 240 web processes the first is an everyday event. Silence must never shorten either, so each needed evidence that only death can produce.

## A killed guard

| Evidence | Verdict |
| --- | --- |
| Its connection is lost | No. A firewall that rejects packets sends the same reset as a dead process's kernel, and the guard goes on serving. |
| A port that it listened on now refuses | No, for the same reason. |
| The guard stops serving when its connection is lost | No. If only the keeper hears of the loss, the guard must notice by silence, which is just a shorter lease. |
| A companion process that waits on a pipe, and gives the lease back | Certain. But systemd and containers kill it with the guard, and it costs a process for each. Not built. |
| A file lock that a sibling or a successor finds free | Certain. But a small machine has no sibling, and a successor needs a second or more to start. Not built. |
| **An orderly close of a connection that only the kernel can close** | Chosen. Firewalls and address translators reset or drop, and never send a FIN. |

The guard leaves a [will](../src/siteswitch/network/wills.py) with each keeper of its own site, on a connection that carries nothing else. Three things could send a FIN while the guard lives.

- **The guard's own libraries,** at a timeout or a TLS error. It holds a second descriptor, so their close sends nothing, and it withdraws by a reset.
- **A proxy.** The will names both ends as the guard sees them, and the keeper takes it only if it sees the same. A proxy that keeps both addresses and both ports would pass. That is now a stated assumption.
- **The event loop,** which can report a reset as the end of the stream. The keeper asks the kernel whether the state is `CLOSE_WAIT`.

The keeper then sends every keeper and relay the same call with which a guard gives its lease back. So the rule for leases is unchanged, and keepers of 0.3.0 understand it.
A relay leaves no will, since its guards outlive it.

The connection must be idle, because a process that dies with unread bytes sends a reset. Our first form waited for `eof_received`, and never fired: uvloop's TLS layer does not pass
a bare close on, and answers it, which provokes a reset. The keeper now takes the socket away from TLS as soon as it has the will.

In the simulator a delete after a kill takes under 0.25 s, with relays or without, and still the whole lease after a freeze or a power cut.

## A killed primary

[Database takeover](database-takeover.md) has since replaced the watcher that this section chose.

When only PostgreSQL dies, Patroni already gives up its key at once. The 20 s are for when Patroni dies too.

| Option | Verdict |
| --- | --- |
| A shorter `ttl` | Patroni takes no less, and it would act on silence. |
| A stop hook in the service manager | Certain, but each way of running Patroni needs its own, and a container has none. Not built. |
| The harness removes the key | It would need the keys to etcd. |
| **A watcher beside the replica removes it, if the primary's machine refuses connections to both PostgreSQL and Patroni** | Chosen. |

A rejecting firewall can forge that refusal. We accept it here, though not for guards, because a mistake loses nothing. The watcher acts only at the synchronous replica, so the old
primary can finish no commit once that is promoted, and [a new incarnation](../docs/development/internals.md#a-database-that-restarts) takes no write until readers ignore the old one. We did not test with such a firewall.

### The limit on lag

`maximum_lag_on_failover` compares positions in the log, so a replica that has every commit is still refused if the primary died with 1 MB of other log unsent.
Raising the limit would let an old disk be promoted, which is [why we had left it](patroni-last-copy.md). What tells the two apart is a restart: a disk is not replaced under a running server.
The watcher keeps one connection to its server. If on that connection it has seen the replica catch up, and Patroni has chosen nobody for 2 s, it names the replica as candidate.

In [the test](../tests/lab/test_patroni.py), with 20 MB unsent, the key was gone 0.16 s after the replica lost its stream, and the replica was the primary after 3.7 s. Of that, 2 s was the wait just mentioned.
