# Leaving a deposed primary could raise an error that nothing retried

**Found by** an independent check of takeovers, which saw it twice and could not repeat it.

**How it showed.** A read and a put got 500 from an `AttributeError`. The same error would have ended a scribe's task.

**Cause.** The connection was ended between the driver's preparing of a statement and its running of it.

**Fix.** On a closed connection, that error counts as the store's failure.

**Cost.** None.

**Test.** `test_a_connection_that_is_ended_between_prepare_and_execute_fails_as_a_store_does`.
