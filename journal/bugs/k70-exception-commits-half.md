# Django committed half of a view that raised

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** Another middleware's `process_exception` answered 409, and the view's first write was committed each time.

**Cause.** The rollback was in our own `process_exception`, which Django skips once another has answered.

**Fix.** The block is around the view itself, and Django's two functions that handle exceptions report each one first.

**Cost.** Three functions of Django's handler are wrapped.

**Test.** `tests/adoption/test_django_answers.py`, `another_middleware_answers_for_the_view_s_exception`, `the_session_is_interrupted` and
`an_async_view_is_one_transaction`.
