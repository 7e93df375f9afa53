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

Not yet measured on a quiet machine.
