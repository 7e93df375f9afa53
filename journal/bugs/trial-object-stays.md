# A trial write that was cut short left its object for good

**Found by** a review of the code, and then shown on Garage.

**How it showed.** A trial that was cancelled between its put and its delete left 4 KB under `beacon-v1-trial/`, which every scan skips.

**Cause.** Only the trial itself removed its object, and a guard's trials have a new name at each start.

**Fix.** An auditor lists that prefix every two minutes, and removes what two listings show unchanged. That covers a killed process too, and needs no wall clock.

**Cost.** One listing of each bucket every two minutes.

**Test.** `test_the_object_of_a_trial_that_was_cut_short_is_removed` in tests/stores/test_s3.py.
