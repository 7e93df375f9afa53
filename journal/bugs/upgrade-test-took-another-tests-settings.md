# The test of the upgrade failed now and then, with another test's settings

**Found by** the whole suite, once in two runs. The test of the upgrade from 0.6.0 stalls the rows, kills the writer, and expects the old release to have lost a put. Its report listed no key.

**Cause.** The fixture `releases` kept, for each worker, the whole environment of the first test that asked for a release. The mark `bare` works through a variable of that environment.
So the old release carried its puts whenever the worker had first run an unmarked test of 0.6.0, and then rightly lost nothing. Which worker gets which tests depends on timing.
We found this by reading, and did not confirm which test had come first in that run.

**Fix.** Only the release's source is kept. The environment is read at each call.

**Test.** `test_a_release_gets_the_variables_of_the_test_that_runs_it`, in [test_pools.py](../../tests/test_pools.py), fails without the fix.

An earlier run had one failure among the labs' tests, whose name was not in the part of the log that was kept. It may have been this one. The log now ends with each failure.
