# Carried pages wait on a full link (partly open)

**Found by** the drill `saturated-link --repair --carry-bytes 8192`.

**How it showed.** Without the witness, page writes had a p99 of 0.68 and 0.70 s on a quiet machine, against the drill's 0.4 s. For seconds at a time even their median was 0.55 to 0.61 s.

**Cause.** Intents are not delayed. The parcels' connection is offered about its share of the 10 Mbit/s, and `Budget` lowered its limit only once a shipment was 0.5 s late. So a queue of up to that length stood, and shortened only by chance.
Once in each run, about five seconds after the witness's death, that share also falls suddenly. We have not traced what takes it.

**Fix.** `Budget` shortens a queue in which every shipment has waited 0.12 s for a whole second, beyond the latest round trip of a small call. The surplus of a full link goes bare however long the queue is, so this makes no more puts bare there.
If the waits do not fall, they were not for the link, and the limit is lifted. [The page on real sizes](../real-sizes.md#a-standing-queue-of-parcels) has the runs.

**Cost.** A keeper whose parcels alone become 0.3 s slower is spared 0.7 s' worth of them, once. They are bare only if another place lacks them too.

**What is left.** The drill still fails, with a p99 of 0.66 and 0.69 s, all of it from the sudden fall. To give way within 0.2 s would make puts bare at every brief delay on a wide link, and a failover can lose those.

**Test.** `test_no_queue_stands_on_a_link_that_is_offered_a_little_too_much`, in tests/journal/test_parcels.py. `test_no_put_waits_long_when_the_parcels_share_of_a_link_falls` shows the rest, and is expected to fail.
