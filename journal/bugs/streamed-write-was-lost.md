# A write through Django's cursor.stream was silently lost

**Found by** a study of the known losses.

**How it showed.** In autocommit, `cursor.stream("INSERT ... RETURNING")` returned its row and raised nothing. The row was not stored.

**Cause.** `stream` and `copy` got no transaction, so the database itself committed them, and the tables' trigger refused that. psycopg drops an error that comes with a stream's commit.

**Fix.** The guard commits [every statement that wrote](../what-writes.md). A first patch only wrapped the stream in `atomic`. A caller that stops at the first row would then have rolled back the row that it had seen. So a result of up to 64 KiB now comes after its commit, as a short one does from PostgreSQL.

**Test.** `a_streamed_insert_is_stored_before_its_row_is_shown`, in tests/adoption/answering.py.
