# Scribes and databases on starved machines

A fifth of the full size's machines had 30 to 70% of their time stolen. One of them probably held the scribe's office in [the fourth climb](full-size/fourth-climb.md), and in [the third](full-size/third-climb.md) a cell
took no write for 111 s after it lost its primary beside a starved replica. Nothing here has yet met real stolen time. Labs stopped and woke their processes, or held them to one processor.

## The scribe

A move went to the first scribe that answered four pings within 25 ms each. A host steals time in pieces of a few milliseconds, so a starved machine passes that.
Now each scribe says what share of its last 30 s was stolen, beside the call that the controller makes anyway, and one that has lost a tenth more than another is passed over.
The relays at the standby had taken the first scribe for the heir. They now ask the next if that one refuses, or every guard would have connected to the scribes within the pause.

A scribe in office with over 40% stolen asks a spare with under 15% to take over. That opens an epoch, and a switch holds only for the epoch that it was checked in.

| How is a switch kept from aborting? | Verdict |
| --- | --- |
| It outlasts a takeover at the old site. | `abort`, and the old site's controllers, take a later epoch as proof that the switch can move nothing. Not built. |
| The scribe stays while it hears of a drain. | It hears nothing during the check, which may take 30 s. Not built. |
| The spare asks the controllers whether any operation is running. | Not enough: in the simulator, two of six switches that were ordered within 0.4 s of the question failed. |
| **And each controller that says no keeps a new switch waiting for 5 s.** | Chosen. A silent controller at the standby counts as running one. |

An idle machine has little stolen. So a scribe that was starved relieves nobody for ten minutes, and the two cannot take turns.

[on_a_lab.py](starved-machines/on_a_lab.py) stopped each site's first scribe for 58 ms in every 100, at 200 writes a second and load averages of 50 to 75. Each row is one run, and the noise is as large as the gain.

| | A page put's p50 and p99, 55 s on | Longest gap before that | Pauses of four switches |
| --- | --- | --- | --- |
| No stolen time is counted, as before | 218 and 341 ms | 0.12 s | 0.28 to 0.44 s |
| It is counted, and the scribe gives way | 153 and 226 ms | 0.25 s, with no failed write | 0.21 to 0.29 s |

We had expected the old choice to pick the starved scribe there. It did not, since pings notice stops of 58 ms. So only the simulator shows what the new choice changes, and its gain at the full size is still inferred.
`bench fleet rehearse --starve` now stops a machine for 12 ms in every 20. With four machines starved, two of them holding Cassandra, the load average passed 300, and we ended that run.

### The other central roles

| Role | Why it stays where it is |
| --- | --- |
| Keepers | They have no leader. A record waits for the quickest two of a place's three. |
| Controllers | The command picks the first that answers, and it used 0.3 to 0.4 of a core at the full size. The scribe carries out the pause. Handing an order to a colleague is possible, and was not built. |
| Relays | A site's ten are on two machines. To leave one would double the other's load, which was up to 4.6 cores of six. |

The spare that once [replaced a live scribe](sick-machines.md#the-spare-scribe) is still unexplained. A scribe that leaves a starved machine between operations is less likely to be taken for dead during one.

## The cell that took no writes

Its logs are gone. We found two causes, each of which stops a cell on a lab, and cannot say which it met.

### A slow replica was dropped

A primary gave up a replica that answered under a third of its probes. Such a replica may lack commits, so it cannot take over, and the shard waits for the primary's disk.

| Option | Verdict |
| --- | --- |
| Promote it after a wait, and refill it from the parcels and the other site | A bare put, or a row of a table that is not adopted, may be on the dead disk alone. It would lose acknowledged writes. |
| A third receiver of the log, which a commit may wait for in the replica's place | It would close the gap for good, but is a new role on a third machine. Not built. |
| Never drop a replica | Its death would stop the writes. |
| **Drop it only for unbroken silence, and wait twice as long as the longest that it has lately outlived** | Chosen. Silences of up to 2.5 s count, for ten minutes. A refused connection gets no such patience. |

When a node is suspected does not bear on safety, so [the model](../model/takeover.pml) is unchanged.

[lost_primary.py](starved-machines/lost_primary.py) holds a replica to one processor, stops it by turns, and after 8 s kills its primary and its auditor for 25 s. These are that cell's page puts, on an otherwise idle machine of 32 cores, one run each.
Neither column has the change to logins below.

| The replica is stopped for | Before: p50 beside it; gap after the kill | After |
| --- | --- | --- |
| 450 ms in every 500 | 122 ms; **until the primary returned** | 341 ms; it took over, and the gap was 23 s |
| 1.2 s in every 2 | 118 ms; **until the primary returned** | 137 ms, with a p99 of 1.3 s for 0.8; it took over, and the gap was 9.6 s |
| 16 ms in every 20, under more reads than the lab could serve | It took over, and the gap was 17 s | 14 s |

So a slow replica now slows its cell's commits, and one that was slow and then dies silently stops them for up to 5 s.

### The new primary drowned in logins

We took the first cause for the whole story, until those gaps showed that a slow node is promoted within a second and then serves nothing.
A connection's login, vetting and first read cost the server 28 ms, and a later read 0.3. After a takeover every process of the site needs one, which is over 200 at the full size.
A call that had waited 5 s threw its login away and began another, at the back of the queue. Once the queue is 5 s long, every login in it is for a caller that has gone.

[storm.py](starved-machines/storm.py) has 200 clients log in to a server with what amounts to 0.15 of a core, at load averages of 70 to 110. The runs alternated.

| | Clients that had been served after 120 s | Reads in the last 10 s, of about 1,000 wanted |
| --- | --- | --- |
| Before | Under half, under half, and under 90% | 279, 472, 620 |
| **A login outlasts its call by 15 s, and the next call waits for it** | All, after 90, 82 and 73 s | 980, 963, 981 |

With 0.4 of a core and four times the reads, both took 38 to 49 s. So it ends the collapse, and does not make a storm cheaper. A queue of over 20 s would still collapse.
It costs time when an address stops answering and later leads to a live server: a call may wait up to 15 s longer for a login that was begun before.

Our first design [cancelled a late statement and kept its connection](starved-machines/cancel-and-keep.patch). It gained nothing, since the time was lost before any statement, and a cancel must pass the same queue.

## A sick primary

[The rule for stolen time](sick-machines.md#handing-over-a-primarys-role) is unchanged. At 40% in place of 60 it would have replaced 17 primaries of 80 in one run. Each takeover aborts a switch, leaves one copy for a while, and begins the storm above,
and one machine cannot show whether that pays. A slow database that "gave no answer in 5 s, again and again" may have been in the same collapse, since a call that runs out of time ends its connection.
