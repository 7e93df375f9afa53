# Django guessed from a statement's text whether it wrote

**Found by** a study of the known losses, a design review and a test of real services.

**How it showed.** In autocommit:

- A `setval`, or a `DELETE` that matched nothing, passed the guard by if it was behind a view, in `COPY`, before a raw `COMMIT` or in a string with a `$`.
- A procedure that commits began twice, and left its advisory lock held.
- On a connection whose alias is not in `DATABASES`, a call raised `ConnectionDoesNotExist`. On a second connection of the default alias, a `setval` skipped the guard.
- SQL in bytes raised `AttributeError`.

**Cause.** The backend chose by patterns which statements got a transaction, tried again after a wrong choice, and opened the transaction by the connection's alias.

**Fix.** [The database says what wrote](../what-writes.md), and each statement runs once.

**Test.** From `a_raw_commit_goes_through_the_guard` to `a_wrapper_sees_its_statement_s_result_and_error`, in tests/adoption/answering.py.
