# `check` did not name a dropped publication

**How it showed.** Rows stopped replicating, and `check` did not say why. It was also reported that only a restart of the auditors made the publication again.

**Cause.** `check` never looked for it. We could not repeat the second part: on a lab, running auditors made it again after 1.8 s and 2.0 s, with code that we had not changed.
They do wait for as long as any `pg_restore` is connected.

**Fix.** `check` names it, and says what makes it again.

**Cost.** One more query in each look at a database's settings.

**Test.** `test_a_publication_that_is_dropped_is_made_again` in tests/stores/test_postgres.py.
