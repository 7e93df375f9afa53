# A committed transaction's change of a file was never finished

**Found by.** An independent check of the clients and Django, under load on an `ha` lab.

**How it showed.** Six clients deleted and replaced files while the writer's primary was killed three times. Of 761 requests, six committed their rows, got 504, and left the file as it was for good.
The database was away for up to 22 s.

**Cause.** The change was tried once, just after the commit.

**Fix.** The request still gets 504, and a thread of its process tries the change again for a minute. It keeps the change's bookmark, so others treat it as one that has stalled.
It stops if somebody has called it off, or if the writes have moved. Whoever asks for a file now waits for such bookmarks even while its lease has lapsed.

| Option | Verdict |
| --- | --- |
| Try again in the request | It would hold a worker for longer than gunicorn allows, and for every delete at a site that writes alone. |
| Let the next to want the file finish the delete | Tried before. [It deleted files that the other site had used.](old-bookmark-deletes-reused-file.md) |
| Let the rows carry a note of the delete, as of a replacement | Not tried. Every delete would cross the link with the rows, and repair and older processes would have to honour the note. |
| **Try again in a thread** | Chosen. It adds no state that a stalled process could not already reach. |

**Cost.** A process that exits waits for that thread. A replacement that is finished this way keeps its staged file until the file next changes.

**Still open.** If the commit itself goes unanswered, or the process dies, the file stays though its rows have gone. Nothing tells the process that the commit is safe, and a guess could delete a file that rows still name.
A process that lives on could ask the journal for the transaction's fate, and then finish the delete in that thread. That is not built: the error would have to carry the transaction's version,
and others would wait up to 10 s for the file after every unanswered commit.

**Test.** `tests/adoption/test_django_answers.py`, `a_change_is_finished_when_the_database_is_back` and `a_late_delete_spares_a_file_that_may_have_been_used`.
`test_a_file_is_deleted_with_its_rows_though_the_commit_went_unanswered` is expected to fail.
