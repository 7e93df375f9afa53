# Receipts: proof that a put was never acknowledged

Release 0.5.0 had these. They were deleted once a put [waited for its outcome](acknowledging-later.md).

## Problem

A put is acknowledged before its outcome has left the site. After a failover, a put whose outcome is unknown and which the old site's database lacks was closed as never committed.
But a backup from just before the commit looks exactly like a database that lost power there ([K11](bugs/k11-acknowledged-put-closed.md)). Leaving all such lines open would make
every power cut under load end in `--give-up-on`.

## Options

| Option | Why not, or why |
| --- | --- |
| Acknowledge only once the outcome is safe | A second round trip between the sites for every put. It is now the fallback while a site's own keepers are down. |
| Close the line if the body store lacks the body, which precedes the row | Sound, but each put that was between its body and its row would stay open. |
| Look for signs of a restore in the database's files | A snapshot of the disk leaves none. |
| Wait until the scribe's next entry is on the local keepers' disks | No put could be acknowledged while a scribe restarts, and the failover truncates those entries. |
| The guard leaves a receipt with its own site's keepers | Taken. It needs no scribe, and runs beside the cache eviction. |

## How it works

A keeper keeps receipts with its promises, under their checksum, and drops each when it reads a safe outcome. It keeps those whose outcome is `UNKNOWN`, and those of an
epoch that it has sealed, up to 2,000. It vouches for nothing from before it was upgraded, emptied, restored, or ran out of that room. A line closes only if most of the site's keepers vouch, which
includes one of any majority that took the receipt. Relays pass receipts on, so that guards still reach no keeper.

We first missed that a safe outcome can be voided, by a failover that too few places answered. The keeper now takes its receipts back from the entries that it truncates.

## Cost and limits

Each put waits for one local call and a sync of the keeper's disk. We measured 2,000 puts from 16 clients on a small lab, in three alternating pairs of runs, on a machine whose 32 cores had a load of 80 to 100:

| | Without receipts | With |
| --- | --- | --- |
| The last stage of a put, mean | 2.0, 2.2, 2.0 ms | 9.8, 9.8, 6.9 ms |
| A whole put, median | 118, 123, 120 ms | 139, 135, 124 ms |
| A whole put, 99th percentile | 173, 195, 169 ms | 197, 201, 182 ms |

A guard of 0.3.0 or 0.4.0 leaves no receipt, so the older test, that the database shows no restore, still applies as well.
A [snapshot](bugs/keeper-and-database-go-back.md) of a keeper's disk that was taken after the other places last heard from it goes unnoticed. If the database is restored to that moment too, nothing at any place knows of the put.
