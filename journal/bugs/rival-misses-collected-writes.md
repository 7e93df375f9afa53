# A rejoined rival lacked writes that the journal had collected

**Found by** the simulator, in seed 239 with `--carry all --repair`, on c564f88d.

**How it showed.** Each site had gone on alone in turn. After the rejoin, the sites differed in an adopted row. In a script, the standby also lacked an acknowledged put, and nothing listed it.

**Cause.** The rival had voided a range in which the writer kept writes. Its marks pass over that range, so the rejoin hands those writes over, and it read them from the journal. We had assumed that whatever the journal no longer held had gone by a full copy. But the keepers may collect the range as soon as the marks have passed it, if more than `journal_records` have been written since.

**Fix.** The rejoin sends transactions while the rival is still fenced, and reads the range's puts from the writer's database. Only reading on to outcomes beyond the range did not mend the seed.

**In the same seed,** a put that never committed stayed `maybe_lost`. Both places had rebooted, so every void above the put had to be told of by every place, and the rival's own void never has a rejoin. It now counts as told if the rival's history never closed it, since the keepers then still have what they dropped for it.

**Test.** The last two tests of tests/simulation/test_voided_doubts.py.
