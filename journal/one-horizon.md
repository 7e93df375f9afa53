# One horizon for erasing

**The problem.** Parcels, transactions' values, the journal, old revisions and stray bodies each had a formula of watermarks, and each took a watermark for "held". It only means "accounted for".
Two independent finds lost confirmed data so: [a returning witness](bugs/returning-witness-erased-the-only-copy.md) and [a give-up](bugs/give-up-discarded-what-would-refill-a-store.md).

| Option | Verdict |
| --- | --- |
| Erase nothing while a site is fenced or rejoining. | It needs no new state, but the give-up and the rejoin repair after the standing has changed. model/erasing.pml has the counterexample. It remains as the rule while an upgrade rolls. |
| Abandon a site only once the writer's stores are verified. | A database that has gone backwards waits for that site, so the give-up would hang. |
| Keep only what lies above the failover's lowest watermark. | What lies below is a second's worth, so the bound saves nothing. |
| Keep only the range that is in doubt, and erase above it. | The journal is a chain, and every denial of a parcel goes by one version below which all may be gone. |
| **`State.retained_at` stops all erasing until the repair ends.** | Chosen. `protocol/horizon.py` is the one place that says what may go. |

A failover, the beginning of a rejoin and a give-up each set it. The repair clears it, unless a later one has set it again.

**When a repair has ended.** Waiting until no finding is open would let one lost bare put fill the keepers' shelves, and all later puts would go bare. So it also ends once a repair has run through without a failure,
with both sites asked and every place's keepers voting. They then hold nothing that could help. Otherwise `status` and `check` name the hold, and a disk that fills refuses writes as before.

**While an upgrade rolls** the field is not written. Nothing is erased while a site is fenced or rejoining, or until the writer's watermarks have passed a give-up. So a repair may then still race the keepers, as in 0.7.0.
