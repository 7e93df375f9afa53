# One parcel that no keeper had stopped the refill of all the others

**Found by** seed 7401774 with `--carry all --repair`, at 052c61db: "#917 (f4 29-872, at west) was safe, and yet lacked its body". The refill is the same in e0c9c319.

**How it showed.** Keepers got old or empty disks, one at a time, each after the last was voting again.

| Second | What happened |
| --- | --- |
| 105.2 | A put is acknowledged as carried. West and the witness hold its parcel, and east is cut off from west. |
| 106.3 | The witness gets an old disk. It votes at 116.7, and then asks again and again for its first batch of parcels, which no keeper has. It never asks for this one, though west has it. |
| 119.2 | West's keeper gets an old disk, and at 122.4 west loses power. |
| 123.0 | A failover's complete report lists the put as `dangling`. |

The key is unavailable and reported, so no answer is wrong. But the put's body is lost if the old site never returns. The loss of west alone would have been enough.

**Cause.** This is a fault of the product. `Depot.refill` stores nothing of a batch, and goes no further, while any parcel in it is neither found nor denied by a quorum. A keeper denies nothing until its own refill has ended. So two keepers that are both refilling wait for each other over any parcel that none has, such as that of a put that went bare. That lasts until both sites' marks pass the put. Meanwhile they vote without their parcels, and do not check their files either.

**Fix.** If a refill fails, the keeper also runs `mend` over all that it may have forgotten. That fetches each lacking parcel from any keeper that has it, and passes over the rest. The refill goes on beside it, and still alone decides when the keeper may deny a parcel.

The seed passes, but its timing moves. It also passes if the fix is applied only from second 116, when the put, both old disks and the power loss come at the same moments as before.

**What is left.** A keeper votes before it has its parcels back, so a site that is lost in that time can still take the only copy. `mend` waits at a missing parcel while any keeper is silent. Two keepers in doubt still ask each other every 50 ms or so, until the marks pass the put.

**Test.** `test_a_parcel_that_no_keeper_has_does_not_hold_up_the_others`, in tests/simulation/test_stuck_refills.py.

**An independent reading** found no wrong denial or loss in the fix. It noted, without reproducing it, that `mend` and `refill` can both store a parcel, so the shelf may refuse new ones until it is tidied. A keeper still votes before it has its parcels, which is a known issue.
