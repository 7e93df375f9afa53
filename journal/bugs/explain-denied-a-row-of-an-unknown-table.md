# `explain` denied a row that existed, if its table was spelled otherwise

**Found by** an independent check of an operator's first days.

**How it showed.** `explain table:public.items 1` said "it has no row".

**Cause.** Every kind that began with `table:` was accepted.

**Fix.** A table that is not adopted is refused, and the refusal lists those that are.

**Cost.** None.

**Test.** `test_explain_refuses_a_table_that_is_not_adopted`, in tests/adoption/test_gateway.py.
