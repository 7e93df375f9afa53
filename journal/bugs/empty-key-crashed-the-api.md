# An empty key got 500 (K337)

**Found by** an independent check of the operator's first days.

**How it showed.** `explain` and `conflicts show` exited 6, and `conflicts resolve` tried for 30 s.

**Cause.** The refusal's message used a name that the comparison before it had not yet bound.

**Fix.** It is bound first.

**Cost.** None.

**Test.** `test_an_empty_key_is_refused` in `tests/api/test_client.py`.
