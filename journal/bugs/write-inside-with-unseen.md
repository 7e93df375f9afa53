# A write by a function inside `WITH` was not noticed

**Found by.** A reading of the Django backend.

**How it showed.** After `WITH added AS (SELECT add_page()) SELECT ...`, the cache served others what the uncommitted transaction stored. A view that then caught a database error could answer with success.

**Cause.** A statement that began like a write was judged by its reply alone, which here says `SELECT`.

**Fix.** The database is asked after any statement that is not plain and whose reply shows no write.

**Cost.** One local round trip after such a statement, until the transaction has written.

**Test.** `tests/adoption/test_django_answers.py`, `the_cache_serves_nothing_that_follows_an_unseen_write` and `a_caught_error_undoes_writes_that_no_reply_shows`.
