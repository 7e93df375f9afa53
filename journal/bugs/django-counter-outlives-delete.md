# A counter in Django's cache outlived a delete

**Found by.** Reasoned in the project's own records.

**How it showed.** A number that was counted from rows was served after their delete, once `incr` had touched it.

**Cause.** Redis counts only with a bare number, so the entry lost its sources.

**Fix.** The entry keeps its sources, and is counted by compare and swap. Only a tally that begins with `add(key, 0)` is a bare number.

**Cost.** `incr` raises `ValueError` on a void counter, as on an evicted one.

**Test.** `tests/adoption/test_django_answers.py`, `a_delete_voids_a_counter`.
