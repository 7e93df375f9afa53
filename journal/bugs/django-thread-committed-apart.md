# A refused Django request kept the rows of its other thread

**Found by** an independent check of the clients and connectors.

**How it showed.** An async view replaced a file and its row in `asyncio.to_thread`, and then answered 403. Both sites had the new row, with the old file.

**Cause.** Django gives such a thread its own connection, in autocommit. Its files and cache entries waited for the request's commit, and its rows did not.

**Fix.** A connection refuses to commit changes for a request whose own transaction on that database is open. The error names `sync_to_async`, which uses the request's connection. Sharing the connection was not tried: Django keeps its `atomic` blocks on it, and two threads would interleave them.

**Cost.** A view that wrote rows from such a thread now gets 500, until it is changed or exempted.

**Test.** `a_request_s_other_thread_commits_no_rows_apart_from_it`, in `tests/adoption/answering.py`.
