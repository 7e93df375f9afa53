# Puts that never committed stayed open, since an emptied keeper did not vote yet

**Found by** seed 710560 on 3391a074, with `--carry all --repair`.

**How it showed.** Two early puts were in flight at a power cut, and no keeper had their parcels. Every rejoin left them `maybe_lost` and open.

**Cause.** A rebooted keeper's denial of a parcel counts once every place has answered, of which one may have been emptied. When the scribe asked, east's keeper had rebooted, and west's had been emptied and was a second short of voting. Its answer was taken for silence. The scribe asks only once.

**Fix.** A keeper that has searched its disk has answered, whether or not it votes. Its own denial still counts for nothing.

**Cost.** The assumption that only one place loses its disks at a time is relied on a few seconds sooner. If that place is silent, the puts [still stay open](rebooted-keepers-need-a-give-up.md#what-cannot-be-settled).

**Test.** `test_an_emptied_keeper_need_not_vote_before_its_place_counts_as_heard`, in tests/simulation/test_rebooted_keepers.py. The seed passes on its commit with the fix in force from 50 s on, which leaves its faults until then as they were.
