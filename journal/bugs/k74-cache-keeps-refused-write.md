# A refused write was served from Django's cache

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** A view saved and then called `cache.set`. The commit was refused with 503, and the refused text was served.

**Cause.** The cache stored at once.

**Fix.** After a write, `set` stores a void entry that the commit replaces. What was stored earlier is dropped if the request is refused. See [the
options](../django-answers.md#the-cache).

**Cost.** Other requests miss such a key until the commit.

**Test.** `tests/adoption/test_django_answers.py`, `the_cache_serves_nothing_of_a_refused_request` and
`an_entry_filled_before_the_commit_does_not_outlive_it`.
