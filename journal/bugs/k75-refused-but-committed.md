# Django answered 503 for a request that took effect

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** A view's commit ended in `OutcomeUnknown`, an access log's write was then refused, and the answer was 503.

**Cause.** Only the last error was kept, and an unknown outcome did not count as an effect.

**Fix.** One record of the request's outcome decides the answer. Nothing clears an unknown one. It also counts writes to tables that are not adopted,
and direct writes of keys.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `an_unknown_outcome_is_never_a_refusal` and `a_write_that_took_effect_is_never_refused`.
