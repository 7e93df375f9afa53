# The cache served deleted rows that a command had stored from a thread

**Found by.** An independent check of the clients.

**How it showed.** A command read pages and stored them from a thread pool. Both sites served one after its delete.

**Cause.** A thread's entries depended on every table only in a process that had served a request.

**First fix.** They did in every process, from the start of the oldest `reading()` that was running. But a thread may store a value after the request or job that read it has ended, and the row may have been deleted in between.

**Fix.** Nothing says where such a value came from. So what a thread stores outside a request or `reading()` is void. The main thread is exempt, and so is a request's own thread while it streams the body.

**Cost.** A worker with threads has no cache unless its jobs run in `reading()`. A lock that `add` made still holds.

**Tests.** In `tests/adoption/test_django_answers.py`, `a_delete_voids_what_a_command_s_thread_has_stored` and `a_delete_voids_what_a_thread_stores_after_its_request`.
