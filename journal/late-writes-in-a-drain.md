# A switch among uneven cells

## The problem

At [the full size](where-the-time-goes.md#the-full-size-carried) a switch's check took 18 s and its drain 8.5. The last drain took 1.3 s of a pause of 2.3, since the standby "came no closer than 1.0 s".
Forty thin cells took 13 s to check, so we first looked for work that grows with the cells. We found none. The thin cells' other run, which had no starved machine, checked in 1.2 s and drained the rest in 0.08.
**Both steps wait for the slowest of many, and then began again for all.** That run's logs are gone, so the causes below come from reading the code, and from a model.

[uneven_cells.py](the-drain/uneven_cells.py) gives the simulator slow stores, one cell that is five times slower, and content of which one body in thirty comes up to 2 s late. Those figures are guesses.
Before any change its first switch drained for 8.6 s and then for 1.4 s behind the fence, which is close to the real one.

## The drain

A drain waited for a store's own replication until a write that was made **a second later** had arrived. That is right for a follower, which must not send bytes across the link twice.
But a carried put's parcel is at the new site already. And among 2,000 writes a second on forty Cassandra nodes, we suppose, some write is always a second late.

| Four cells, in simulated seconds | The drain | Its rest, behind the fence | The clients' gap |
| --- | --- | --- | --- |
| Neither change | 15.0, 19.2, 26.1 | 0.80, 0.46, 0.97 | 1.00, 0.80, 1.20 |
| Up to three looks at a store at once, while one is slow | 25.4, 30.0 | 0.59, 0.45 | 0.88, 0.88 |
| A write that is 0.1 s late is also copied from the journal | 6.2, 3.5, 4.2, 6.4, 6.4 | 0.43, 0.88, 0.79, 0.33, 1.14 | 0.76, 1.09, 1.06, 0.62, 1.36 |
| **Both** | 5.6, 5.2, 6.5, 5.3, 5.3 | 0.37, 0.29, 0.76, 0.39, 0.67 | 0.57, 0.60, 1.02, 0.70, 0.97 |

Each row has the switches that ended within a limit on the processor's time, so they are few. The copies shorten the drain to a quarter. The looks seem to take 0.2 s off its rest, which is within the spread.
What is left is the slow cell's own chain for its last file: a look, the key's head, the sealing keys, the put, the head again, and the last look at the stores.

**On one quiet machine nothing changed.** In three alternating runs of six switches, the median pause was 0.31, 0.26 and 0.27 s before, and 0.29, 0.27 and 0.27 after. [Files set that pause](what-moves-still-miss.md), and they have no stream to wait for.
The copies can now race PostgreSQL's subscription in any switch. Neither site logged a deadlock or a duplicate in those runs.

| Option | Verdict |
| --- | --- |
| Copy every late write | If the whole stream is late, that doubles the stores' work. Each write that arrives earns a quarter of a copy. Behind the fence there is no limit. |
| Stop looking for a write while it is copied, as a follower does | Our first version. On an overloaded lab, content then took up to 0.68 s of the last drain. We suspected the copies, and now go on looking. |
| Take a safe parcel as proof that the new site has the write | Not built. It would take carried files out of the pause altogether. But readers of the new writer would meet bodies that are not there yet, as after a failover. |
| Let each cell open by itself | Not built. A switch can be given up only while no cell has opened. |
| Let the drain pass the limiter | Not built. It slows a store that is over 0.5 s late, which the model's are not. |

## The check

Stores that had passed were not tried again, but each new try called all 120 guards, and one that failed was enough for another. A guard's trial may take 5 s to fail, so we read 13 and 18 s as two or three tries.
A later try now calls only the guards that reported a problem. An independent reading found that one which connects between two tries would then pass untried, so those are called too.
The simulator shows that a guard which has passed is tried once. **We have no time for this change.** A try still lasts as long as its slowest store or guard, and the controller now logs which that was.

We did not run the check beside the drain. It would save the shorter of the two, and a refusal would then come after writes had been held back.

## A failover's promotion

The step's 1.8 s include the wait for late cells, which holds up no write. Half the cells answered puts 2.2 s after the command, of which we put about 0.85 s down to the promotion.
In the model it makes 21 calls to its database in a row, around one round trip, and takes 0.39 s. None grows with the cells. **We changed nothing,** and each cell now logs its three phases.

| Option | Why not |
| --- | --- |
| Gather the evidence on early puts side by side | Two calls of 21. A key's losses must be read after its history, or a row that is set aside in between is in neither. |
| Keep the sealing keys in memory | Two or three calls, for a second place from which a retired key must go. |
| Keep the report from restoring bodies until writes have opened | Forty auditors fetch about 1 GB of parcels from three keepers, which the promotions and the first puts need too. But it would delay the report, and the simulator charges nothing for that work. It is the first thing to try on real machines. |

## Adopted tables

An independent check found that one empty adopted table made an idle lab's pause 0.89, 0.59, 0.47 and 0.33 s, for 0.09 without it. Behind the fence, the new scribe connected to the old site's database for the sequences' numbers.
The old scribe now reads them, and sends them with its last entry. The same script then gave 0.08, 0.08, 0.08 and 0.09 s, on the same shared machine. Warming that connection would have left a round trip.

The round trip had hidden [a lost `setval`](bugs/switch-left-a-setval-in-the-journal.md). An independent reading had passed the change, and a test on real stores did not.

## The model

`model/drain.pml` has [the rules for a store that was out of sight](sick-machines.md#checking-again). It holds over 507,000 states, in about a second, and fails without each of nine safeguards.
The first version kept a snapshot of the store and let the scribe's calls wait, and did not end in a minute. Choosing the older state at the restore, and giving only one share a follower, brought it down. `-DLARGE` has not been run to its end.

Writing it showed one more assumption. A share that makes its first look only after the outage has no earlier watermark to fall back on. All shares begin together, so that needs an outage in a drain's first moments, which the store's watch misses too.
The copies above need no rule: they use a follower's path, for a write that has committed.
