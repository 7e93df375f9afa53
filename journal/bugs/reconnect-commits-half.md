# A view that reconnected got 201 without its first write

**Found by.** An independent check of the clients.

**How it showed.** The view lost its connection between two writes, called `connection.connect()`, and went on. Only the second row was committed.

**Cause.** Django forgets an open block when it connects, so nothing showed that writes had been lost.

**Fix.** Connecting inside a request's block that has changes marks the request as broken off. It is undone, and gets 500.

**Cost.** None.

**Test.** In `tests/adoption/test_django_answers.py`, `a_view_that_reconnects_commits_no_half`.
