# Opening a model's file twice read the web server's own disk

**Found by** an independent check of the clients and connectors.

**How it showed.** An upload had the name of a file in the server's working directory. The second `with doc.file.open()` gave that file. Any other name gave 500.

**Cause.** The storage returned Django's plain `File`, which reopens itself by its name.

**Fix.** The file that it returns fetches its key again.

**Cost.** None.

**Test.** `a_closed_file_is_reopened_from_the_storage_and_not_from_the_disk`, in `tests/adoption/answering.py`.
