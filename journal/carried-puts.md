# Carrying small puts in the journal

## The problem

A failover listed every put that trailed, and could bring none back without the old site. If that site had burned, the edits were gone. And since [a put waits for its outcome](acknowledging-later.md), it took two round trips.
Each put already waited for a second place, but sent only its name there.

## Where the data goes

| Option | Result |
| --- | --- |
| In the entries, as adopted transactions' values are | Tried first, in a throw-away patch at `35bcc30`. With every link at 2 Mbit/s, all 3,001 writes failed, since each entry waits for those before it. Erasing a second's data took SQLite 43 ms on the keeper's event loop. Every auditor would read all of it. |
| The same, with a budget | Not built. A link that narrows suddenly still puts a round trip's data ahead of a fence or a lease. |
| Beside the entries, in *parcels* | Taken. They have their own connections, files and thread. A parcel that is late or refused leaves an ordinary bare put, so falling back needs no second protocol. The keeper's SQLite file keeps its format. |

A parcel holds the row and the body, compressed together and sealed with a key of its shard. We had planned to leave a rendered body out. But the guard would have to render it again to know that the digests agree, and a failover would render every page.

The scribe sends each shipment to one keeper in each place that has room. So a thin link between the sites costs nothing while the witness's is wide. The standby's auditors take a put from the journal wherever they would have copied it, so a stall leaves a failover little to do.

## The rule

An earlier draft applied every open carried put at a failover, judging its condition again. That needed each key's outcomes recorded in version order, and rows undone at the new site.
Only unconditional puts were made *early*, and applied without an outcome. [Conditional ones followed](waits.md#conditional-puts-in-one-round-trip), under the same rule. No outcome is held back, and a row that has arrived still proves its commit. `protocol/early.py` has the rule.

| Safeguard | Without it |
| --- | --- |
| The parcel follows the version, in a second local call | A guard sends an unanswered intent again. A failover applies the stray copy, after a delete. |
| A refusal or a retry waits for the safe outcome | A refused put appears. |
| Of two open tries, only the first is early | The client is told one version, and its resend another. |
| The resend of a lost put is not acknowledged early, and not applied | It is lost, or it undoes a delete. |
| Another try's commit rules the put out | It takes effect twice. |
| Beneath a conditional commit it is confirmed to nobody | Both are told that they won. |
| It overrules an open conditional put above it | Both are told that they won. |
| [A conditional delete waits for its outcome](bugs/incomplete-failover-deletes-an-early-put.md) | A delete that failed removes an acknowledged put. |
| A sealed keeper refuses parcels | A put is acknowledged after the failover has left it out. |
| A put counts as carried only once the versions that it pins are | A page that was said to be safe is unavailable. |

model/carried.pml holds in 3.9 million states with idempotency keys and 3.1 million without, and fails without each of twelve safeguards. It has one key, and leaves out pins, seals and rivalry between two deletes.
tests/simulation/test_carried.py takes 14 safeguards out of the product's own code, one at a time. The first row of the table has a simulated case, but is taken out only in the model.

A failover that cannot know every safe refusal applies nothing, since it might apply a refused put. Every failover without a witness is such a one, so there no put is early. Carried puts are still kept.

## What we got wrong

- While an early put could still overrule a delete, **the old site never got an applied put** that lay beneath a delete which the failover had overruled. Its lane for rows saw the tombstone, and passed on before the lane for tombstones had undone it. A script found that, and 100 seeds had not. Every lane now undoes such deletes first.
- **"No outcome means acknowledged to nobody"** was still believed by the rejoin. After an incomplete failover and a restore of the old site, it closed an early put's line, or made none. An independent check found both silent losses. Those lines now stay open.
- Seed 20200 lost an acknowledged early put, which was listed. Its row arrived from the old site between the failover's two looks, and the second took it for another try of the same put. A row that arrives so late now counts for nothing.
- Seeds 1107 and 1130 failed over to a site that had been given up on. The keepers had erased parcels that it lacked. They now keep them as long as the journal.
- The independent check also found that an expired idempotency key ruled a put out, that a page could pin a file which was then left out, and that a database which came back empty had no key for its parcels.

## What it costs

- A small put that is in flight as its site is cut off gets 504 after up to 12 s, where it got 503. The scribe refuses new ones after 2 s.
- After an incomplete failover with a witness, early puts that were in flight and that the old site never committed need `--give-up-on`. So do those whose parcels had not left when two places lost power, [unless every place answers](bugs/rebooted-keepers-need-a-give-up.md).
- An early put whose guard dies just as its database goes back beyond the journal is listed, and not applied.
- A guard makes three calls for a put, not two.

## Figures

Each is one run under the checker, on a small lab at 80 ms, with a load of 39 to 78 on 32 cores. The rate was 400 writes a second, a fifth of the standard load.

| `bench steady` | Bare | Carried |
| --- | --- | --- |
| A page put's p50 and p99, ms | 261, 394 | 119, 412 |
| A delete's p50, which carrying does not change, ms | 245 | 204 |
| CPU for a write, ms: all; three keepers; scribes | 18.4; 1.3; 0.6 | 20.3; 2.3; 1.1 |
| KB for a write: to the standby; to the witness | 4.8; 0.2 | 5.9; 1.8 |

So a parcel has about 1.6 KB. At 2,000 writes a second, a keeper's 4 GiB last 22 minutes while a site is away. Three switches paused writes for 0.25 to 0.30 s.

| `bench carried`, 12 s of | Carried | Lost or dangling | Writes open, s | All served, s |
| --- | --- | --- | --- | --- |
| A stall | 100% | 0 | 1.1 | 1.9 |
| A cut between the sites | 100% | 0 | 1.3 | 1.8 |
| The standby's stores down | 100% | 0 | 2.0 | 4.7 |

With every link at 2.2 Mbit/s, `drill thin-link` failed no put. `bench centre` took 2,007 writes a second from 40 cells, with the scribe at 0.45 cores, keepers at 0.3, and a p50 of 164 ms.

Of the first 290 seeds with carried puts, three failed. Two are above, and the third found [a bug of the repair](bugs/presumed-replay-taken-for-done.md).

About 690 fresh seeds then ran with early puts, half of them with `--lose-data`, and six failed. One lost a put (20200), one gave a false alarm (20806), and one needs `--give-up-on` (22600). In three the judge was wrong.

## At the full rate

On a quiet machine at `21cbc210`, with 2,000 writes a second. The pauses alternated with `35bcc30`, and the others are one run each, with every put carried and none lost.

| | Target | `35bcc30` | `21cbc210` |
| --- | --- | --- | --- |
| All served after a stall of 30 s, s | 3 | never | **8.6** |
| After a cut of 30 s, s | 15 | never | 8.2 |
| The rough load's worst pause in each of three runs, s | 0.3 | 0.59, 0.61, 0.38 | **0.44, 0.34, 0.33** |

**The stall.** A delete's row was still fetched from the other site. So the first delete of a stall held back the watermarks of rows and cache, and the failover went through every write since. The auditors now make that row from its intent.
In one run since, those two trailed by 18 and 26 keys after 30 s, and all was served in 2.6 s. That machine had a load of 118, and acknowledged under 400 writes a second, so the time does not compare.
A second run, at the full rate and a load of 97, still took 8.1 s. Its rows trailed by 0.9 s, but its content by 13 s, or 15,000 bodies, and the report took 6.3 s. So the content's lane is the next bottleneck.

**The standby's stores down for 30 s** misses its 15 s by far: 30 s at only 1,000 writes a second, in one run at a load of about 60, with none lost. The rows took 5.4 s, and the bodies 23.9 s.
By py-spy, the auditor and the controller each ran for only about 16 s of the 55 around it, and spent under 5% of that on parcels. So they wait for the stores, which have just started. Cassandra took up to 6.4 cores, but we did not time it apart from Garage. [Both cases have since been traced](carried-failover.md).

The stores' own replication stays on, though [the journal could take its place](journal-or-replication.md).
