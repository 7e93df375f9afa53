# An incomplete failover dropped puts whose parcels it held

**Found by** an independent check of the known limits, on a lab (K139).

**How it showed.** The witness died, and then the writer. After the give-up, up to 7 of 320 acknowledged puts answered 404. If the old site came back instead, the puts that had been in flight stayed open for good.

**Cause.** Puts were acknowledged before their outcomes were safe even with a place down. An incomplete failover cannot apply such a put, since it may have missed its refusal, and no repair looked in the parcels.

**Fix.** The scribe lets a put be early only while every place answers. The repair and the rejoin keep each such parcel among the stranded writes, marked as no proof of a commit. It is replayed if the journal shows its commit, closed if it was refused or never safe, and otherwise becomes a conflict.

**Cost.** With a place down, a put takes two round trips. A put that was in flight may leave a conflict. Keepers erase no parcel during such a rejoin.

**Test.** `test_no_put_is_acknowledged_without_its_outcome_while_a_place_is_silent`, `test_a_give_up_keeps_the_parcel_of_a_put_with_no_outcome_as_a_conflict` and `test_a_rejoin_closes_a_put_that_was_in_flight_without_applying_it`, in tests/simulation/test_lost_keys.py.
