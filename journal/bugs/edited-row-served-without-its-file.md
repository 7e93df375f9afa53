# A rejoin served an edited row without its file

**Found by** an independent check of [the fix for missed files](row-served-with-a-missed-file.md).

**How it showed.** A site missed a request that gave a field a new upload and deleted the old one. It went on alone and edited that row. After the rejoin the row still named the old file, and its page answered 200 without it. Rows that nobody had edited did the same for a moment during the rejoin.

**Cause.** A missed delete of a file takes effect early in the rejoin. Its transaction's rows are replayed later, or become conflicts. In between, the storage took the tombstone for proof that no row needed the file.

**Fix.** The delete still stands, and the bytes are still erased. But a file whose tombstone lies in a void range is missing, and not absent, until the rejoin has admitted the old site. After that it stays missing for as long as a served row has its name in it and a missed write of that row is unsettled. So the page answers 503. `--keep stranded` gives the row its new file. With `--keep current`, the operator keeps a row whose file was deleted, and its link is dead.

Holding the delete back was not built, since an acknowledged delete must stand from the rejoin on. A row that does not store its file's name, because the application derives it, is still served without it.

**Cost.** With one shard, one more query whenever Django's storage does not find a name, as before each save. Two if the database has ever had a void range. For a file that a missed request deleted, a read of the unsettled rows too. It was not timed.

**Test.** `test_a_deleted_file_is_missing_until_the_row_that_names_it_is_settled`, in tests/simulation/test_rows_of_missed_files.py.
