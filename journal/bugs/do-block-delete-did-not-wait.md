# A `DELETE` that matched nothing in a `DO` block did not wait

**Found by** reading the code, after the same bug was fixed for functions and procedures.

**How it showed.** In Django's autocommit, the block could return before every reader had heard of an earlier delete of the same row.

**Cause.** The backend took the block for a read, so its commit did not pass through the guard.

**Fix.** A block runs in a transaction, as a call does. One that commits by itself cannot, and is run again outside it. That case is open, since the guard sees no commit inside a routine.

A second check showed that a block then failed after a raw `BEGIN`. No transaction is begun for it inside another.

**Cost.** Each block pays for the guard's commit. One that commits by itself runs its first part twice, and the first run is rolled back.

**Test.** `a_routine_s_delete_that_finds_nothing_waits_too` in `tests/adoption/answering.py`. The open case is an expected failure in `tests/adoption/test_django_answers.py`.
