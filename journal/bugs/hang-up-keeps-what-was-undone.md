# A client that hung up had its rows undone, but not its file or its `cache.add`

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** Under ASGI a client timed out and sent its request again. The view found the first try's file, answered that the work was done, and the row never existed.

**Cause.** Django cancels the request. That is no `Exception`, so it passed the code which ends the transaction and takes back the rest.

**Fix.** A request that is cancelled, or meets `SystemExit`, is undone whole.

The first fix committed a view that had returned, as `ATOMIC_REQUESTS` does. But the other middleware does not run then, so a second check got an order whose cart stayed in the session.

**Cost.** Under ASGI a client must wait for its answer, where plain Django would commit a sync view without it.

**Test.** `tests/adoption/test_django_answers.py`, `a_request_that_is_broken_off_takes_effect_whole_or_not_at_all`.
