# An interrupted commit was taken for refused

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A signal's handler raised in the commit's last round trip, as gunicorn's does at its timeout. The rows stayed, and the request's files were removed.

**Cause.** Any exception but `OutcomeUnknown` counted as a refusal while the connection was open.

**Fix.** Only a refusal by the guard or by the database counts as one. Anything else leaves the outcome unknown, so the files stay and the answer is 504.

**Cost.** A commit that was interrupted early leaves its files behind.

**Test.** `tests/adoption/test_django_answers.py`, `an_interrupted_commit_is_not_taken_for_refused`.
