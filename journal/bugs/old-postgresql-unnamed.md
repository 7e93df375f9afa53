# PostgreSQL 15 got advice to start it or make room in it

**How it showed.** No message gave its version.

**Cause.** It refuses `transaction_timeout` at the login, before the check of the version can run.

**Fix.** After such a refusal the adapter logs in with no settings, reads the version, and says to upgrade.

**Cost.** A second connection for each failed one.

**Test.** `test_an_old_server_is_told_to_upgrade` in tests/stores/test_settings.py, on a real PostgreSQL 15.
