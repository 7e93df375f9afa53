# A view's thread deleted files after the view had rolled back without raising

**Found by.** An independent check of the clients.

**How it showed.** An async view deleted a page, left a thread to delete its files, and answered 409 after `set_rollback(True)` or a caught database error. The rows came back, and two of their four files were gone.

**Cause.** A request counted as undone only if its view raised, or a held commit was discarded.

**Fix.** It also counts as undone if the view returns with changes that will be rolled back. The thread's `delete` then raises `Unavailable`.

**Cost.** None.

**Test.** In `tests/adoption/test_django_answers.py`, `a_thread_deletes_no_file_after_its_view_has_rolled_back_quietly`.
