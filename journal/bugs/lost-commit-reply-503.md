# A lost reply to COMMIT was answered with 503

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** A GET that wrote got 503, and its row was at both sites.

**Cause.** Django's next call on the dead connection raised an error that replaced `OutcomeUnknown`.

**Fix.** The answer comes from the request's record of its outcome, as for K75.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `the_reply_to_the_commit_is_lost`.
