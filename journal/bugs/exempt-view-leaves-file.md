# An exempt view that raised left the file that it had saved

**Found by.** An independent check of the clients.

**How it showed.** A `non_atomic_requests` view saved a file and raised `Http404`. Nothing was committed, and the file stayed.

**Cause.** Files were removed only after a rollback or an error of the guard.

**Fix.** Any exception of the view counts. A file that was saved before a commit still stays.

**Cost.** None.

**Test.** In `tests/adoption/test_django_answers.py`, `an_exempt_view_that_raises_keeps_a_file_only_after_a_commit`.
