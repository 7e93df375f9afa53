# `--give-up-on` dropped a write whose replay was cut off

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** Two uploads were replayed, and that site was destroyed before the replays' bytes left it. The surviving site gave them up, though it held the originals.

**Cause.** The repair looked only at live revisions, never at the stranded write that a replay repeats.

**Fix.** A stranded write with the same digest supplies a missing body, and stands in for a replay whose row is lost too. It is not released while a later write of its key is unsettled.

**Cost.** A body that no site has costs one more query before it is given up.

**Test.** `test_a_stranded_write_stands_in_for_its_lost_replay` in tests/simulation/test_custody.py.
