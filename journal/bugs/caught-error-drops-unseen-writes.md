# A view that caught a database error got 201 for writes that were undone

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** The writes were the storage's `delete`, a `COPY`, or a function that a `SELECT` had called.

**Cause.** Whether a transaction had written was read from each statement's reply, and those say nothing of it.

**Fix.** A waiting change to a file counts as a write. After any statement that is not plainly Django's own, the connection asks the database whether the transaction has written.

**Cost.** One local query after each such statement, until the transaction has written. Locking a row then counts as writing.

**Test.** `tests/adoption/test_django_answers.py`, `a_caught_error_undoes_writes_that_no_reply_shows`.
