# A cut-off site said that a lost key was not lost

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** `is_lost` at the fenced site returned False for a key that the report listed.

**Cause.** It asked the database with no lease.

**Fix.** It follows the rules of a read.

**Cost.** One more query.

**Test.** `tests/adoption/test_django.py::test_a_failover_leaves_no_wrong_answer_and_a_rejoin_repairs_it`.
