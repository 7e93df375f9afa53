# Django's cache served deleted rows

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** Both sites served a deleted row that had been read in a thread pool, or through `search_path`.

**Cause.** Each thread had its own list of tables, and a bare name was taken for `public`'s.

**Fix.** What is read outside a request counts for every scope in the process, and what is stored there depends on every table. A streamed body and an
outer middleware share the request's list. A bare name is believed only while the path is `public` alone and no other adopted table has it.

**Cost.** More misses in processes with threads of their own, and one query for each new connection. A value that a thread keeps past the end of its
request, and stores after the delete, is still beyond the cache's sight.

**Test.** `tests/adoption/test_django_answers.py`, the cases `a_delete_voids_what_was_read_...`.
