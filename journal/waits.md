# Taking the waits out of a switch and a failover

## The problem

Release 0.6.1 bought one promise with a wait: [a client sees its own write after a move](bugs/editor-misses-own-write-after-a-failover.md). A process of the old writer
takes itself for the writer until its read lease ends, so the new site acknowledged nothing until then. Writes opened 2.7 s after a prompt failover, where they had taken 0.9.
A switch's pause had doubled too, and 200 to 330 small puts went bare in each.

Times here are simulated, from [waits/probe.py](waits/probe.py), at 400 writes a second. A round trip (RT) takes 85 ms, and stores and syncs take none.
`--without` undoes one change. "Before" is `185e0232`.

| ms | Before | After | Bound |
| --- | --- | --- | --- |
| A switch's gap in puts, in four switches | 245 to 254 | 164 to 174 | 130 |
| Its slowest put, with half of the clients at the far site | 383 to 474 | 293 to 304 | |
| Small puts that go bare in it | 31 to 57 | 0 | 0 |
| From a failover's order, 0.3 s after the cut, until puts are answered | 2,723 | 532 | 255 |
| The same for an order that comes with the cut | | 721 | |
| From the cut until deletes are | 3,024 | 3,033 | The lease |

On real stores at 2,000 writes a second, `d2874237` was timed alternately with 0.6.1. It holds other changes too. In two rounds a switch's median pause fell from 0.35 and 0.36 s to 0.25 and 0.26, and the worst from 0.52 and 0.38 to 0.32 and 0.28.
**The target of 0.2 s for the median is missed,** and that of 0.3 for the worst in one round. The simulator charges nothing for the fence, the last drain or the first commit, and we have not traced those on real stores.
In a further round the host took much of the processors' time from both versions, and their worst pauses were 2.2 and 6.3 s.

## Who has to know that the writer has moved

The wait was there for marked reads. To remove it we listed all that a replaced site could still say from its own data, and found that the wait had protected more than it was written for.

| At the old site, within 3 s of the cut | Why an epoch in the request is not enough |
| --- | --- |
| A marked read | It is, if the client has one. |
| The same from a client that is marked by its address | The balancer's highest epoch is stale at the balancer that is cut off with the old site. |
| The same after a 307 | The acknowledgement comes from another host name, which sets another cookie. |
| Any read through the SQL or the S3 gateway | Those clients can name nothing, and are sent to "the writer" by a health check. |
| A delete's 404 or 412 | It is judged by a preview and has no intent, so no seal stops it. A client would be told that its new key is not there. The old scribe refused previews after 2 s, which the wait had outlasted by chance. |
| A Django `POST` that wrote nothing and read no table | The same. One that read a table already waits for a safe entry. |

A commit of adopted tables needed nothing more. Its intent is safe before it shows, so the seal stops it.

| Option for those who name no epoch | Verdict |
| --- | --- |
| Ask a quorum for each read | It was the prototype's. It is right, but adds an RT to every SQL statement, and to every read of a program that has ever written. |
| Keep the old wait for writes through the gateways | Those writes would open after 3 s, and the other rows above would stay open. Not built. |
| **A leader lease of 0.45 s** | Chosen, with the quorum as its fallback. |

The scribe cuts an entry every 0.1 s anyway, and each one that becomes safe renews its lease, so it costs no message. It lends what is left to the guards that ask, each about four times a second.
The keepers say with their promises how long it may still last. A failover's own round trips take about as long, so it waits for almost nothing: 0 ms for an order 0.3 s after the cut, and 5 ms for one that comes with it.
A switch stops the lending in its first round, while writes go on. `protocol/leadership.py` has the rules.

The price is that a bad link delays a gateway's reads after 0.4 s, where they used to ride it out for 2.8 s. They wait, and fail only when the read lease ends.
With a round trip above about 0.33 s, as on a full link, the lease is over before it is renewed. Each statement of a gateway then asks the keepers, which costs it an RT, and 0.25 s more while the scribe is frozen.

**The epoch is therefore a fast path.** A read that names one asks nobody, and depends on neither the scribe nor the link. That let the balancer be strict. A client that is marked by its address names none.
Any answer but an acknowledgement empties the cookie. After any change it rests for a minute, since a browser keeps whichever answer came last, and that may be the old writer's.
With hindsight the lease alone would keep the promise, with no header and no cookie.

An independent check found two holes in the first version. A Django `GET` that commits, such as a login's callback, gave no epoch, so its client went on naming the old one. And a switch took an outstanding loan for an obstacle.
After any round of over 5 s the lending had resumed, so one gateway could make it abort. The heir now just waits for the loan to end before it fences.

`model/readers.pml` holds, and fails without each of ten safeguards. The simulator's clients now read back each epoch's first five puts at every process, in each of the three ways, and the rule `own_writes` judges that.
tests/simulation/test_own_writes.py takes each safeguard out. Three of them are tried under a lease four times as long, since at 80 ms a move takes about as long as the real one.

Deletes still wait for the old readers. Each guard had up to 32 calls waiting at each keeper for that. Once its oldest has waited 0.5 s, it now sends one every 0.5 s. We first meant to send none, but a lost call would then stop every delete for 3 s.
A call now also outlasts the longest lease. One of 2 s was repeated only when the silent keeper's had timed out, which could add 0.9 s.

## The switch

Counted from the heir's `Yield`:

| | Before | After |
| --- | --- | --- |
| The old scribe stops admitting | 43 | 43 |
| The last put is answered there | 44 to 55 | 129 to 140 |
| It fences | 54 | 140 |
| The heir opens | 120 | 211 |
| Its first intents are safe | 207 | 299 |
| The first put is answered | 301, after `Confirm` and the old readers | 303 |

| Change | What it gains by itself |
| --- | --- |
| No wait for the old readers | Nothing: the gap stayed at 246 to 260, since `Confirm` ran beside it. It cut the calls to keepers from about 170 to about 65. |
| The heir counts the keepers that it watches as answering | Without it the gap is 251 to 260, and 60 to 66 puts go bare. |
| Admitted writes get an RT to finish before the fence | No gain in the gap, which is 167 to 174 without it. The slowest put falls from 382 to 395, to about 300. It adds an RT to the pause that the switch reports, which is now about what clients see. |

The 40 ms above the bound are the last drain, and the first entry's batching.

### The writer's queue

A fence waits for the commits under way, and blocks new ones. One took 3.8 s after a prediction of 0.3, because the prediction looked only at the new site. Each round now brings the age of the eighth-oldest open write of any one shard, and the switch waits up to 4 s for that to fall under 0.5 s.
We first counted that age as part of the predicted pause. On forty thin cells with carried puts, two switches then took 51 s. In the first, rounds took 0.25 to 0.7 s, the prediction stayed at 1.6 s, and the fence itself took 0.4 s.
We infer that one shard had a standing queue in front of its database, which no fence waits for. An intent's age cannot say where its queue is.
The oldest alone would have let one frozen process hold up a switch.

Settling an intent closes the same gate, and the scribe did so for every write that a queue had kept for 3 s. While slow writes to that shard are still committing, it now waits for 10 s. A switch's rounds settle one batch of large uploads at a time, where four could wait at once.
Their gains were shown only in the simulator.

The four expected failures in tests/protocol/test_moves.py ask for a fence at the first round of 0.2 s or more. We left them: that is a last drain of 0.12 s, and so a gap of about 0.25.

## The failover

Counted from the order, 0.3 s after the cut:

| | Before | After |
| --- | --- | --- |
| The keepers' tips are known | 94 | 7 |
| They have promised | 179 | 92 |
| The opening is safe | 268 | 180 |
| The witness has said which parcels it has | 380 | Not needed in this run. It adds 85. |
| The promotion's decisions are safe | 483 | 315 |
| The fences open | 585 | 343 |
| The first intent is safe | 682 | 434 |
| Its outcome is | 780 | 532 |
| The old readers' leases have ended | 2,723 | Only deletes wait. |

| Change | What it gains by itself |
| --- | --- |
| No wait for the old readers | 2,723 to 780 |
| The first try stands on the tips that the scribe watches | 82. The tips must be under 0.5 s old, or a site that had just been cut off would promise an epoch that it cannot win. |
| The scribe tells its own keepers at once what is safe | 63. They used to hear it with the next heartbeat. |
| A keeper that lacks entries asks the old writer last | Up to 2.5 s, for an order just after the cut, by the prototype's runs. |
| The auditors keep their connections for parcels open | Up to 2 RT on real sockets, by reasoning. The simulator does not charge for connecting. |

**The bound of 3 RT is missed: it takes 5, or 6 with the parcels.** We built neither of the two steps that are left.

- The promises could say which parcels each keeper has. The scribe would have to pass that on to each cell's promotion, as evidence that a put was never acknowledged. That is a second way to reach a verdict that loses data if it is wrong, for 85 ms in some failovers.
- The first intents could ride with the decisions. But a carried put pins its files' versions as soon as it has its own, and before the promotion a lost file still looks whole.

The opening and the decisions cannot share an RT while a promotion applies only what is safe.

### Each cell by itself

Writes used to be held for up to 2 s after the first cell was promoted, for the slowest. The plain remedy is to open with the first. But a cell that is waiting serves no reads, while until the opening it serves them as a standby.
A site has 200 reads for each write, so that would stall most reads to hurry a few writes. Writes therefore open once half of the cells are promoted and the rest have had 0.1 s more.
A late cell's reads then wait for up to 2 s, and its writes for 4, as do those of pages that list its files. With one of two cells 1.5 s late, the other answers puts within 0.8 s of the order, and nothing is refused.

The report and the order's answer still wait 2 s for a late cell. A cell's report that has passed over another's keys must be written again.

## Conditional puts in one round trip

In the simulator, a conditional put with no rival went from a median of 192 ms to 102. An unconditional one takes 100.

The scribe lets such a put be early only if no other write of its key is open. The guard looks at the head once it has its version, and sends the parcel only if the condition holds.
No lower write can commit any more, so a recovery may treat the put as having no condition, and needs no new rule. If the look fails, the guard gives that version up, which is safe at once since it has no parcel, and goes the usual way.

- `model/carried.pml` holds with it, and fails without each of four safeguards. The simulator now checks an applied put's condition, and its scripts fail without the look and without the rule on rivals.
- An independent reading found one hole, now closed: a frozen guard could read a deposed primary under the floors that it knew before.
- A second reading found a wrong answer. A first try shipped its parcel and stalled, a rival committed, and the resend got 412. A failover that lacked the rival then applied the first try.
  The scribe now names such an open try to each of its resends, which tries again for 2 s and then answers 504. A mere mark was not enough: a write's own doubted try is often still open too, and behind a relay that cost every 412 a round trip.
- Seeds 200 to 216 ran with every put carried. The last raised an alarm that was the simulator's own: it booked an applied transaction to the site that applied it, and so saw a move within an epoch.
- On a lab at 80 ms it took 96 ms, against 99 with no condition. `drill lagging-defaults --load rough` passed with 3,206 conditional writes and a failover.
  With a third of the puts conditional, a put makes 3.6 calls where it made 3.5, since the look splits a wave before its parcels leave.
- It has one price. An incomplete failover lists a conditional put that was acknowledged in the last round trip, as it does an unconditional one, where today it has that put's outcome.

## Left out

Early deletes gained 42 ms, and nothing behind relays. In the prototype three recoveries took "no outcome" for "not acknowledged", and two of them brought a key back.
[variants/early-deletes.patch](variants/early-deletes.patch) keeps that prototype, against `c762923b`. It also has the first version of the conditional puts above.
