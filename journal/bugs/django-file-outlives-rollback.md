# A Django file stayed when its request was rolled back

**Found by.** Reasoned in the project's own records.

**How it showed.** It had not been shown on a lab. A refused request left its upload behind, with its name taken.

**Cause.** A file is saved at once, since a row may name it as soon as it commits.

**Fix.** A request that fails with nothing committed removes the versions that it saved. A planned switch waits for that, and if it fails the answer
is 504. A file is not removed at a mere rollback, since Django's `FieldFile` does not save it again when the application retries.

**Cost.** One local call in each request that saves a file. With the scribe down, such a request gets 504 where it got 503.

**Test.** `tests/adoption/test_django_answers.py`, `a_failed_request_leaves_no_file`.
