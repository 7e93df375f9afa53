# A job that only read a file deleted it

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** A site died while it deleted files. The other site attached the same files again. After a switch back, the first job to open one deleted it.

**Cause.** A [waiter](upload-lost-to-an-earlier-delete.md) finished a delete whose bookmark said that its commit was safe. A bookmark is one site's alone, so the other site had never waited for it.

**Fix.** A waiter never deletes. It stores the file again, and a delete that finds its file stored again answers 504.

**Cost.** The file of a delete whose process died stays.

**Since then** the bookmark has given way to [a note that both sites get](../file-changes-as-notes.md), so anyone may finish the delete.

**Test.** `tests/adoption/test_django_answers.py`, `an_upload_is_not_lost_to_a_delete_that_has_committed`.
