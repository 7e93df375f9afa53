# Fewer calls to the centre, and fewer steps at rest

Each figure is from one run on a shared machine of 32 cores, at the load that is given. Both targets were missed.

## The centre

The target was 0.35 cores for the busiest keeper, scribe or relay, under `bench centre`'s forty cells and 2,000 writes a second.

We expected a hot function, and found none. Of the scribe's time, Python took 57%, the kernel 18% and TLS 7%. It handled 3,000 messages a second at 190 µs each, and a keeper 1,000 at 380 µs, its syncs included. So the roofline is a count: 0.35 cores allow the scribe 1,800 messages a second. Each beat costs it three for each relay, one for each keeper and one for each place, which makes 40. Watermarks and deletes add 400 a second. That needs a beat of 29 ms (computed), and a put waits about one beat in all.

| Change | Scribe | Busiest keeper | Median put | Load |
| --- | --- | --- | --- | --- |
| At the start, with no put carried | 0.51 | 0.36 | 251 ms | 35 |
| A relay's calls share one beat, of 14 ms | 0.48 | 0.43 | 266 ms | 28 |
| The same, with carried puts | 0.62 | 0.56 | 259 ms | 40 |
| Entries and shipments keep that beat too, and leases and auditors call half as often | 0.59 | 0.42 | 151 ms | 24 |
| A beat of 22 ms, which parcels do not wait for | 0.48 | 0.33 | 156 ms | 18 |

The puts' times mostly follow the shared disk. `protocol/paces.py` derives each pace from the site's size, so a small site waits no longer than it did.

**A longer beat capped the parcels.** A shipment holds 256 KiB, and even a full one waited for the next beat. At 120 cells that allowed 3,600 puts a second, and the queue grew without end. What does not fit now follows at once.

**6,000 writes a second from 120 cells have not been shown.** Both runs since that fix failed, with puts of 2 to 4 s and 40 and 301 writes refused, at loads of 63 and 78. The first also missed 217 acknowledged writes in the journal. Its reader stops 5 s after the load, and writes took up to 9 s. The second read for 20 s, and missed none.
That count was unsound. The reader stopped by the clock, whether or not it had caught up, so it could miss a write that was numbered late, or any that it trailed behind. The benchmark killed no keeper and cut no link, and a guard gets a version only once two places hold it.
The run's journal is gone, so the 217 cannot be checked one by one. The benchmark now reads back what came after its reader stopped.

| Not kept | Why |
| --- | --- |
| Hold back the outcomes of puts that are acknowledged already. | It would save 180 of about 2,200 messages (computed). It was written and not measured. |
| Send to the keepers that no quorum needs more rarely. | Not built. The standby's keepers would trail. |

The next step is one call for a put's intent and its parcel, which needs a parcel that is sealed without its version.

## At rest

An idle lab of four cells with no Cassandra took 3.35 cores, at a load of 36, and the target was half. The scribe's heartbeat takes a version ten times a second, so every lane always had a watermark to commit.

After 3 s of nothing but heartbeats, the lanes now step once a second, and any write or operation ends that. One cell's idleness does not count: the site's watermark is the lowest of all, so `status` would show the other cells' writes at risk for longer. Lanes that step together also move their watermarks in one statement, under load too. We measured the two changes only together, at a load of 57.

| Cores | Before | After |
| --- | --- | --- |
| 16 PostgreSQL servers | 1.02 | 0.49 |
| 4 auditors | 0.76 | 0.50 |
| 16 web processes | 0.53 | 0.45 |
| All else | 1.04 | 0.81 |
| In all | 3.35 | 2.25 |

What is left is spread thinly: the watch for rollbacks ten times a second, fifteen calls a second for each lease, each web process's tick of 20 ms, the stores' trials, and a dozen duties that still poll once or twice a second.
