# The cache served deleted rows that a command had stored from a thread

**Found by.** An independent check of the clients.

**How it showed.** A command read pages and stored them from a thread pool. Both sites served one after its delete.

**Cause.** A thread's entries depended on every table only in a process that had served a request.

**Fix.** They do in every process, from the start of the oldest `reading()` that is running.

**Cost.** In a worker with threads, any delete voids what was stored outside `reading()`.

**Still open.** A thread may store a value after the request or job that read it has ended. If the row was deleted in between, the entry is served. Nothing says where the value came from. Voiding all that such threads store would close this, and leave threaded workers with no cache, so it was not built.

**Test.** In `tests/adoption/test_django_answers.py`, `a_delete_voids_what_a_command_s_thread_has_stored`. `test_a_delete_voids_what_a_thread_stores_after_its_request` is expected to fail.
