# An upload called off a long delete

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** One request deleted 120 files. An upload with the name of the last [waited for 10 s](upload-lost-to-an-earlier-delete.md), and then called that delete off, so the file stayed.

**Cause.** Time alone was taken for a sign that the process had stalled.

**Fix.** A waiter calls a delete off only if its transaction has changed no file in 10 s. A model's field does not wait, since it takes another name.

**Cost.** A request that asks for such a file waits until the long delete has reached it.

**Test.** `tests/adoption/test_django_answers.py`, `a_long_delete_that_makes_progress_is_not_called_off`.
