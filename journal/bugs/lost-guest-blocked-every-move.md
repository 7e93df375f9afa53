# A lost guest blocked a switch, and made an armed failover decline

**Found by** an independent check of new places.

**How it showed.** While the guest was down, both said that its keeper was running at another address.

**Cause.** A controller worked out the digests of its addresses once, before the guest was listed. Every process took that for a difference and tried the guest's keepers, and each failure was a blocker.

**Fix.** The digests follow the configuration, and the address of a place with no seat is never a blocker.

**Cost.** None.

**Test.** `test_a_lost_guest_blocks_neither_a_switch_nor_an_arming` in tests/simulation/test_seats.py.
