# An application's `PGPORT` kept its guard from the database

**Found by** an independent check of Django, while it set up an `ha` lab.

**How it showed.** With `PGPORT=13900,13900`, as libpq takes for two hosts, the guard said that the database did not answer.

**Cause.** asyncpg matches `PGPORT` to the hosts even when the URL gives each its port, and the guard connects to one host at a time.

**Fix.** The URL's port is passed by name.

**Cost.** None.

**Test.** `test_the_application_s_list_of_ports_does_not_keep_its_guard_out` in tests/stores/test_settings.py.
