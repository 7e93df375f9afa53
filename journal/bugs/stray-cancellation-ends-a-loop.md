# A stray cancellation ended a background loop for good

**Found by** a review of the code. It was not seen on a lab.

**How it would show.** A store's driver can let out a `CancelledError` that was meant for its own task. The scribe's settling or one of a controller's loops would then end without a word.

**Cause.** `repeat` outlived any `Exception`, and only the auditors restarted a duty that had ended.

**Fix.** `repeat` ends only when its own task is being cancelled. The auditors' special case is gone.

**Cost.** None.

**Test.** `test_a_loop_outlives_a_stray_cancellation_and_ends_on_its_own` in tests/test_runtime.py.
