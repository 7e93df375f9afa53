# An async view deleted a file though its rows were rolled back

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** An async view deleted a row, called the storage's `delete` directly or through `asyncio.to_thread`, and raised. The row came back and its file was gone. Its `cache.delete` was not repeated at the commit either.

**Cause.** The storage and the cache looked for a transaction among their own thread's connections, and the view runs on another thread than its queries.

**Fix.** A thread that has no transaction of its own uses that of the request in its context.

A second check found two faults in threads that outlive the view. A delete during the commit joined a transaction that had ended, and was never made. And after a hang-up had undone the rows, the thread went on
to delete their files. So the request lends its transaction under a lock, only until it begins to end it, and such a thread's delete is refused once the request is undone.

**Cost.** None. A thread that does not inherit the context, as in a plain `ThreadPoolExecutor`, still acts at once.

**Test.** `tests/adoption/test_django_answers.py`, `an_async_view_s_files_and_evictions_wait_for_its_commit` and `a_thread_that_outlives_the_view_deletes_only_if_that_is_committed`.
