# A Django POST whose database died got 500

**Found by** an independent check on a lab.

**How it showed.** The manual promises 503 or 504, which tell a client whether it may send the request again.

**Cause.** Only a `GET` took a lost connection for an outage, because a `POST` might have committed something.

**Fix.** The request already knows what it has committed. It gets 503 if its view ran in a transaction that was undone, or never began. It gets 504 after a commit, or if its view ran in autocommit, where the unanswered statement may have taken effect.

**Cost.** A deadlock or a statement's timeout is an `OperationalError` too, and now gets 503. Django still logs it.

**Test.** `a_post_whose_database_dies_is_told_what_became_of_it` in tests/adoption/test_django_answers.py.
