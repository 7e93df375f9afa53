# Django answered 201 for a request that was rolled back

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** A middleware after the view caught an `IntegrityError`. Three of four acknowledged pages existed nowhere.

**Cause.** One `atomic` block covered the later middleware, so its error marked the whole request for a silent rollback.

**Fix.** The view's block ends with the view, and the connection [holds its commit back](../django-answers.md). Each later statement is a savepoint. A
view that catches an error after it has written cannot answer with success.

**Cost.** Three more local calls for each statement that follows a view which wrote.

**Test.** `tests/adoption/test_django_answers.py`, `a_later_middleware_catches_a_database_error`, `the_view_catches_a_database_error` and
`connections_are_closed_during_the_request`.
