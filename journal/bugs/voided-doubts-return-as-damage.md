# A voided failover's doubts came back as damage

**Found by** the simulator, in seed 2027011459 with `--lose-data`, on c762923b.

**How it showed.** After a rejoin, four rows of a transaction that had never committed were listed as `damage`, and stayed open.

**Cause.** West had failed over alone, recorded the open transaction as maybe lost, and stopped before it had listed it. East then took over again and settled it. The rejoin passed over losses with no row and no finding, and a later look for unlisted losses found them.

**Fix.** The rejoin ends each uncertain loss from before the fork for which the writer has no loss, and neither site a stranded write or a finding.

**Test.** `test_a_doubt_that_the_surviving_history_has_settled_does_not_come_back_as_damage`, in tests/simulation/test_voided_doubts.py.
