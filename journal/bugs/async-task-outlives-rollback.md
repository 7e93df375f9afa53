# An async view's other tasks went on after it was rolled back

**Found by.** An independent check of the clients.

**How it showed.** One step of an `asyncio.gather` raised `Http404`. The other then deleted files whose rows had come back, and its later rows were committed under the 404.

**Cause.** asgiref runs such a task's calls on the request's own thread, where they were taken for a middleware's.

**Fix.** A context variable marks the view's work. Once the view is undone, that work can neither use the request's connection, nor save or delete a file.

**Cost.** Such a task gets `Unavailable`, even for a read. Work that must outlast a failure belongs in a task queue.

**Test.** In `tests/adoption/test_django_answers.py`, `a_task_that_outlives_its_undone_view_changes_nothing`.
