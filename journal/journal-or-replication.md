# The journal beside the stores' replication, or in its place

## The problem

A [carried put](carried-puts.md) crosses the link twice: in its parcel, and again by PostgreSQL's and Cassandra's own replication. The standby's auditors can already take it from the journal, so the second crossing could go.

## The two designs

*Beside* is the default. *In place* is `replication.rows` and `replication.content` set to `journal`. It has no subscription, and a Cassandra for each site. The auditors take each carried put from the journal at once, and copy each bare one.

It began as a patch of 79 lines, which told each backlog that its stream was overdue. That is still the core. What the patch lacked:

| Gap | Now |
| --- | --- |
| A Cassandra that spans both sites would get each body three times. | The setting is per store, so rows can go by the journal while Cassandra replicates. `check` names a keyspace that spans the sites when content goes by the journal. |
| The other site's auditors made a slot and dropped it, so a site that was gone left its slot for good. | Each site drops its own slots and subscription, every 2 s and while fenced too. It ends a reader that is in the way. A restore may bring a slot back, which is why this is no migration. |
| `check` demanded `wal_level = logical` and the rights to replicate. | It asks for neither, and warns of a slot that is left. The lab then runs without them, so that nothing can lean on them unseen. |
| The sweeper paced its removals by the other site's Cassandra, and the standby left some to the writer. | Each site removes its own, as with files. A review found this. No test had. |
| The lanes of rows and content rested 0.2 s between steps, since they only checked. | A lane that is its store's only carrier does not rest, as that of files never did. A review found this too. |

The setting could have been found out from the keyspace's replicas. But a switch's drain would have to ask before it copied, and an operator could not say what was meant while a keyspace is being split.
Rendering a bare page's body at the standby (`render_at_standby`) stays apart. It would save 6% of the heavy load's bytes, but content would then arrive through a `stall content`.

## The patch's figures

Each is one run under the checker, which passed them all, on a small lab at 80 ms. The machine's load was 42 to 50 in place, and 50 to 95 beside, on 32 cores. So trust the bytes more than the CPU, and the times least.
The lab's two web processes were saturated by the heavy load, and refused 31 to 43% of its writes in both designs.

| The heavy load, capped at 351 Mbit/s | Beside | In place |
| --- | --- | --- |
| KB for an acknowledged write: to the standby; back; to the witness | 63.2; 10.3; 10.6 | 28.2; 0.1; 10.2 |
| CPU for a write sent, ms: all; Cassandra; PostgreSQL; auditors | 22.3; 8.6; 3.1; 1.9 | 20.7; 6.1; 3.0; 2.0 |
| The pauses of four switches, by the product's own clock, s | 0.23, 0.17, 0.14, 0.22 | 0.38, 0.24, 0.25, 0.20 |

The run in place happened to draw nearly twice the bytes of large files. Without those, the standby got 54.8 KB against 12.7.

| The standard mix at 400 writes a second, every link at 10 Mbit/s | Beside | In place |
| --- | --- | --- |
| KB for a write: to the standby; back; to the witness; from the witness to the standby | 5.3; 2.5; 1.9; 1.6 | 1.9; 0.1; 1.9; 0.0 |
| Failed writes | 0 | 0 |

Beside, that link is full. The parcels then reach only the witness, the standby fetches them from there, and Cassandra sends what the standby has stored back to the writer. In place, everything fits.

## The product's figures

One run of `bench pause --load heavy --rate 200 --switches 4 --replication journal`, which the checker passed. The clients wrote 278 MB of text and 137 MB of files.

| MB between the sites, both ways | |
| --- | --- |
| The journal, with its parcels | 109 |
| Bare rows; their content | 15; 15 |
| Bare files | 128 |
| All | 266, which is **0.64** of each text and file sent once. The target was 1.2. |

It is under 1 because text is compressed. The witness got 108 MB more. The machine's load was 60 to 100, so that run's times say nothing.

## The choice

Beside stays the default, although in place needs about a third of the link and less of Cassandra.

- In place, the standby gets nothing while its auditors are down, and its rows always wait for an outcome and a lane's turn. The last of that work falls within a switch's pause.
- A site whose Cassandra spans both data centers would have to split it.
- Beside costs a thin link lag, and no writes.
- Only a few of the drills have run in place. `tests/drills/test_all.py` has them all, among the long tests.

In place suits a site that pays for each byte between its data centers, or whose stores cannot replicate.

## What carrying costs

| | |
| --- | --- |
| CPU | About 2 ms for a write, half of it in the keepers ([one pair of runs](carried-puts.md#figures)) |
| Each link from the writer | 1.9 KB for a write of the standard load, and 10 KB for one of the heavy load, intents included |
| Each keeper's disk, the witness's too | As much again, written once: about 3.5 MB/s at the standard peak, and 4 MB/s under the heavy load |
| The witness's size | Parcels go once both sites have their puts. While a site is away they fill `retention.carried_bytes`, 4 GiB, in about 20 minutes at either rate. |
