# A takeover ended a call with an `AttributeError`

**Found by** an independent check of takeovers, once.

**How it showed.** A read and a put got 500. The same error would have ended a retry loop.

**Cause.** A process ends its connections to a deposed primary. If that falls between two steps of one call, asyncpg raises no error of its own.

**Fix.** On a closed connection, that error counts as the store's failure.

**Cost.** None.

**Test.** `test_a_call_whose_connection_is_ended_between_its_steps_fails_like_any_other`, in tests/stores/test_deposed.py.
