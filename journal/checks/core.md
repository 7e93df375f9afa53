# A check of the core

An independent check ran commit 1ea94e25 on small labs. It showed two bugs that had been called fixed, each in a new form.

## Finds

Each showed in 2 of 2 runs, and not in one run without its trigger. The causes come from reading the code.

1. **A carried put is lost beneath a late parcel if the scribe died before its outcome** (K138; C2, M17). A new scribe records it as only sent, and a failover restores only a key's newest sent put. The give-up removed 6 of 6 files whose receipts had said `carried`.
2. **With the standby cut off and the other keepers full, puts are not marked bare** (K137; C6). The scribe waits for the silent place, though two have refused. With `retention.carried_bytes` at 1 MiB, 17 of 30 puts had no mark and were lost.

## The recorded check

Ten runs, on two shards with TLS to the stores, recorded 221,800 requests to Lorewiki. Of those, 31,663 were acknowledged writes, resends included.
The checker looked for torn and stale reads, refused writes that were seen, deletes that came back, resends that acted twice, unlisted losses and sites that differ.

| Lab | Faults, one run each |
| --- | --- |
| No witness | The writer killed. Both sites alone: at once, in turn, and frozen in turn. Nodes killed or paused around switches. The writer killed in a rejoin. Three failovers with no rejoin. A site given up that returns. |
| A witness, and 100,000 records kept | The standby restored from before the journal's start. A given-up site that returns after it. Both led to full copies. |

It found no broken promise. It raised three alarms, which were its own mistakes, and was eased twice: a 404 is excused by a delete in flight, and a 201 by a racing put.
Keys with a line in a report are excused from the checks of stale reads, conditions and resends. After an incomplete report, resends' versions are not compared. The checker was not tried on a planted bug.

One more failover kept nine pages of 100 KB, empty bodies, a file of exactly 256 KiB, and carried files beneath up to five bare puts.

## Leads left

- After three failovers with no witness, `rejoin` ended `done`, and `status` then had one open finding. It listed as `lost` a put that a client had deleted by its version, and that became a conflict. This was seen once.
- Not run: the HTTP guard, `ha` labs, a restore of the writer from before the journal's start, and K135's own scripts.
- The core's changes for K118 to K126 and K133 were read, but not tried with their own triggers. Those in Django and the gateways, with K136, were not read.
