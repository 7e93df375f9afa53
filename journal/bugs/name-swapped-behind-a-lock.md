# A view took a sequence's name while the harness waited

**Found by** an independent audit of who can run code as the harness.

**How it showed.** The owner renamed a sequence and made a view in its place, while the harness waited for the lock. The view was read as the superuser.

**Cause.** PostgreSQL looks a name up again after a wait. Every statement that was built from a `regclass` had that gap, and the new test found it in `make_twin` too.

**Fix.** `hold` locks by name until the name means the relation that it wants. `ALTER SCHEMA` commits under a lock that each unconfined statement needs.

**Cost.** See [the design](../proving-plain.md#what-it-costs).

**Test.** `test_what_takes_a_name_while_the_harness_waits_for_its_lock_is_not_run` and the one after it, in tests/stores/test_planted_code.py.
