# A failover's loss was listed again as damage

**Found by** the simulator, in seed 810100069 with `--lose-data` at `8e2adab`. It has not been shown on real stores.

**How it showed.** The new writer's database was restored several times before the rejoin. One lost put then had two lines, one in the failover's report and one under `damage`.

**Cause.** A missing row was listed unless a site had a record of its loss. The restore had taken that record, and the finding was there before the journal had brought it back.

**Fix.** A loss that another report lists is recorded, and not listed again.

**Cost.** One read of findings when a row is lost.

**Test.** `test_a_loss_that_a_failover_has_listed_is_not_listed_again_as_damage` in tests/simulation/test_false_alarms.py. It removes the record by hand, in place of the seed's restores.
