# With no witness, a lost guest stopped both sites and became their witness

**Found by** an independent check of new places.

**How it showed.** The guest died as `place replace` shared the seat. The writer served nothing until a failover, which then recorded the guest as the witness, so that it could not be removed.

**Cause.** With two seats, a shared one needs all three places, and the scribe waited for ever for the sharing to be safe. Any voter that was no site was taken for the witness.

**Fix.** The scribe that has shared a seat gives it back if that is not safe and known within 5 s, or as soon as the journal stalls. Each quorum of the shared seats is also one of the old seats, so this needs no wait, as model/seats.pml shows. A later scribe must still wait, since it cannot know that the seat was not handed over. The guest is never taken for the witness.

**Cost.** Writes still wait for up to 5 s.

**Test.** `test_two_sites_with_no_witness_go_on_if_the_guest_is_lost_as_it_shares_a_seat` in tests/simulation/test_seats.py.
