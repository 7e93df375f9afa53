# The S3 client did not survive a fork

**Found by.** Reasoned in the project's own records.

**How it showed.** If the parent had touched a blob, every blob call in the child raised `RuntimeError`.

**Cause.** obstore starts its threads once, and cannot start them again. Its blocking calls hang in a child too.

**Fix.** The child loads a copy of the native library from memory, which starts its own threads. The other ways were a second S3 client for children
alone, or a helper process for each worker.

**Cost.** 15 MB in each such child. It needs Linux.

**Test.** `tests/guard/test_sync.py::test_a_forked_worker_connects_by_itself_and_leaves_its_parent_connected`.
