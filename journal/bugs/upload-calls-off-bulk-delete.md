# An upload called off a long delete

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** One request deleted 120 files. An upload with the name of the last [waited for 10 s](upload-lost-to-an-earlier-delete.md), and then called that delete off, so the file stayed.

**Cause.** Time alone was taken for a sign that the process had stalled.

**Fix.** At first a waiter called a delete off only if its transaction had changed no file in 10 s. Now [a delete is a note in its transaction](../file-changes-as-notes.md), and is never called off.

**Cost.** An upload of such a name waits for up to 2 s, and then finishes that delete itself.

**Test.** `tests/adoption/test_django_answers.py`, `nobody_finds_a_file_once_its_delete_has_committed` and `an_upload_is_not_lost_to_a_delete_that_has_committed`.
