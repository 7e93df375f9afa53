# Who sends the parcels

## The problem

The scribe took each [parcel](carried-puts.md) once and sent it three times. In a study of forty cells with no stores, at 80 ms and with parcels of 10.2 KB, it carried every one of 2,000 puts a second, 88% of 4,000, and **none** of 6,000. It then used 0.83 of a core, and grew by 290 MiB in ten seconds.

That is a collapse, and not a limit. Its batcher let one shipment of 256 KiB go for each turn of the event loop. A busy loop's turns grow longer, so the scribe read parcels faster than it sent them. The queue stood before the links' budgets, which therefore never saw the surplus. Every parcel became late, its put was answered without it, and it was sent all the same.

## No queue

`Courier` (journal/courier.py) deals with every waiting parcel in each beat. It sends it, lets it go bare for want of budget, or drops it if its put has been answered. The budgets then bound all that a process holds.

| Option | Outcome |
| --- | --- |
| Shipments of 4 MiB | The study carried 85% of 6,000. The same collapse only comes later. |
| Only dropping abandoned parcels | Not built. The queue would settle at the length at which puts give up, so most parcels would still be late. |
| No queue | Chosen |

## Relays send them

A relay now has a courier of its own. It sends the parcels to one keeper in each place, and relays begin with different keepers. The scribe gets two small calls: `Shipping` with the versions, and `Delivered` with the holders' names. It counts the places itself, by its own epoch's voters.

- **One call was the first plan,** made once the holders were known. But a put that pins a recent file waits for the scribe's next entry, counted from when the scribe hears of it. Most pages list a file, and each would have taken a second round trip. So the scribe is called at once, and the two calls may arrive in either order.
- **A relay does not stop with the scribe's term,** and does not know whether a put is still open. So a parcel can become safe after its put's verdict and outcome. `model/carried.pml` allowed that only before the verdict. It now allows it until the epoch is sealed, and passes. Without the seal (`KEPT_AFTER_THE_SEAL`) an acknowledged put is lost.
- **The epoch comes from the parcel's version,** never from what the relay has last heard, or a sealed epoch's parcel could pass under the next one's number.
- **Each relay has a share of each link's budget,** and at least 4 MiB. With an even share among thirty relays, two large pages would have sent the rest bare on an idle link.

A site with no relays, and a guard whose relay fails, still send parcels through the scribe.

## Figures

[The study's script](sending-parcels/at_rate.py) drives ten relays, the scribe and seven keepers, with no stores. Each row is one run of 8 s, on 32 cores that were busy with other work. So trust the cores more than the shares.

| Puts a second | Design | Carried, of those small enough | Scribe: cores; MiB | Busiest keeper; relay | Machine's load |
| --- | --- | --- | --- | --- | --- |
| 6,000 | Before, with the relays' code in the generators | 20% | 0.44; 460 | 0.16 | 95 |
| 4,000 | Both changes | 95% | 0.37; 103 | 0.42; 0.21 | 54 |
| 6,000 | Both changes | **98%** | **0.51**; 113 | 0.64; 0.32 | 54 |

The target was all of 6,000 on half a core. In the last two runs the generators fell behind by up to 1.2 and 0.3 s, and then sent bursts. That probably made the bare ones, but no quiet run has shown it.
With only two generators, which were seconds behind, 85% of 4,000 and 45% of 6,000 were carried.

What the removal of the queue gains by itself was not measured. Its test shows only that a burst leaves in one turn of the loop. The study's own trial of going around the scribe, with the queue still there, carried 98% on 0.32 of a core.

The keepers are next. Each of a place's three takes every parcel, so at 0.64 of a core they would be full at about 9,000 puts a second.
