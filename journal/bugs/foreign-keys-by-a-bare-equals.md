# K174: `adopt` called sound foreign keys broken

**Found by** an independent check of the manual.

**How it showed.** It advised deleting a row whose `citext` key differed in case, and stopped at an `ltree` key.

**Cause.** It compared by a bare `=`, under a path without the extension's schema.

**Fix.** It uses the constraint's own operator, and the parent's collation.

**Cost.** None.

**Test.** `test_adopt_checks_a_foreign_key_by_its_own_operator` in tests/adoption/test_like_postgres.py.
