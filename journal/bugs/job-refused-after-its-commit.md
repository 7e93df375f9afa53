# A job's `atomic` block was refused after it had committed

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** With the blob store down, a block that replaced a file raised `Unavailable`. Its row was at both sites, and the file was gone.

**Cause.** The file was stored after the commit, and that put's refusal was raised as it was.

**Fix.** The bytes are [staged](django-row-names-replaced-file.md) before the commit, so that refusal comes in time. One that comes afterwards is raised as `OutcomeUnknown`.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `a_job_that_has_committed_is_never_refused`.
