# A file deleted in a thread pool outlived its request's rollback

**Found by** an independent check of the known limits (K123).

**How it showed.** The row was back and its file was gone.

**Cause.** A thread that had not inherited the request's context deleted at once.

**Fix.** A thread with no scope is refused while any request of its process has an open transaction. Nothing says for which request it works, so the delete cannot be deferred to one.

**Cost.** A web process's background threads must wrap their jobs in `reading()`.

**Test.** See `a_plain_pool_deletes_no_file_for_a_view_that_fails`, in tests/adoption/answering.py.
