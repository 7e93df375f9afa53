# A client that hung up had its rows undone, but not its file or its `cache.add`

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** Under ASGI a client timed out and sent its request again. The view found the first try's file, answered that the work was done, and the row never existed.

**Cause.** Django cancels the request. That is no `Exception`, so it passed the code which ends the transaction and takes back the rest.

**Fix.** A cancelled request is concluded like any other. A view that has returned is committed, as under `ATOMIC_REQUESTS`, and one that was broken off is undone whole. So is a request that meets `SystemExit`.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `a_request_that_is_broken_off_takes_effect_whole_or_not_at_all`.
