# A switch's drain dropped upheld deletes

**Found by** a review of the code.

**How it showed.** In the simulator, with the standby's follower of deletes held up, a switch opened writes without a delete that the journal had upheld. The script upholds that delete itself. We did not find a run of ordinary faults that gets there, since a rejoin also gives the delete to the standby directly, and a standby that has gone backwards is not ready.

**Cause.** The drain built its cell's part of a batch field by field, and left out `upheld` and `state`.

**Fix.** `Batch.of_keys` filters a batch and keeps all else, for the drain and the promotion alike. The drain also applies the void ranges of a safe opening, which no test reaches.

**Test.** `test_a_switch_brings_the_deletes_that_a_rejoin_has_upheld`, in tests/simulation/test_drained_records.py.
