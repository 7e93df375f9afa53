# Carried pages wait on a full link (open)

**Found by** the drill `saturated-link --repair --carry-bytes 8192`.

**How it showed.** Page writes had a p99 of 0.42 s with the witness and 0.83 s without, against the drill's 0.4 s. That was one run, at a load average of about 60.

**Cause.** With the witness, the median was 0.12 to 0.18 s, and the slow writes were mostly those that were answered as neither carried nor bare. Without it, the median of all pages was 0.36 to 0.50 s, and over four fifths were still carried.
We infer the rest. Their parcels then share 10 Mbit/s with the stores' connections, and `Budget` lowers its limit only once a shipment is 0.5 s late. So a queue of up to that length stands.

**Fix.** None. A budget that gave way at 0.15 s should pass the drill, by making more puts bare, also at every brief delay on a wide link. We did not build it, since a failover can lose a bare put and a wait of half a second loses nothing.

**Test.** `test_no_queue_stands_on_a_link_that_is_offered_a_little_too_much`, in tests/journal/test_parcels.py, shows that queue with `Budget` alone, and is expected to fail.
