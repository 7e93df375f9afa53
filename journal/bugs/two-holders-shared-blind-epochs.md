# Two holders of one seat could go on alone in the same epoch

**Found by** a reading of the design of seats, which recorded it as a lead.

**How it showed.** Only in the election's own rules. A site that had missed its replacement, and its successor, each drew epoch 5502 when told to go on alone. Two writers would then have used the same versions.

**Cause.** The numbers of blind epochs went with the seat, and not with its holder.

**Fix.** The state counts the handovers of sites' seats, and successive holders take their numbers from different halves of the seat's.

**Cost.** A site has 25 restarts in one blind range, or 50 as before, depending on that count. After 25, a site that missed its replacement reaches its successor's numbers. Nothing was tried of what happens when the two histories meet.

**Test.** `test_a_site_that_missed_its_replacement_and_its_successor_never_go_on_alone_in_one_epoch`, in tests/protocol/test_election.py.
