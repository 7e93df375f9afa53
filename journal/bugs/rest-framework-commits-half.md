# Django REST framework's errors committed half of a view

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** A view deleted a row and raised a validation error. It got 400, and the delete was committed.

**Cause.** The framework answers for the exception inside the view, and rolls back only if the database has `ATOMIC_REQUESTS`.

**Fix.** While the view runs, its connection's settings say that it has.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `a_framework_answers_for_the_view_s_exception`.
