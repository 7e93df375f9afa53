# A committed transaction's change of a file was never finished

**Found by.** An independent check of the clients and Django, under load on an `ha` lab.

**How it showed.** Six clients deleted and replaced files while the writer's primary was killed three times. Of 761 requests, six committed their rows, got 504, and left the file as it was for good.
The database was away for up to 22 s.

**Cause.** The change was tried once, just after the commit.

**First fix.** A thread of the process tried again for a minute. The file still stayed if the process died, or if the commit itself went unanswered. Before any table was adopted, a replacement could leave new rows beside old bytes in the same way.

**Fix.** [The delete is a note in its transaction](../file-changes-as-notes.md), which readers follow and an auditor finishes. A replacement that no row can carry is refused.

**Cost.** Two round trips for a transaction that only deletes a file.

**Tests.** In `tests/adoption/test_django_answers.py`: `a_file_is_deleted_with_its_rows_though_the_commit_went_unanswered`, `a_delete_outlasts_its_process`, `an_auditor_finishes_a_change_that_its_request_could_not` and `a_replacement_that_no_row_can_carry_is_refused`.
