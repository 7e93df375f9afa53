# Puts counted as carried under a key that the other site lacked

**Found by** the simulator, in seed 60931.

**How it showed.** A site that was given up before it had a sealing key took over without a rejoin, and listed a carried put as lost.

**Cause.** The writer makes a key by itself if the other site is given up, and sealed parcels with it.

**Fix.** Such a key is marked, and puts go bare until the other site has held it.

**Cost.** None otherwise.

**Test.** `test_puts_go_bare_until_the_other_site_has_held_the_key`, in tests/simulation/test_parcels_in_recovery.py.
