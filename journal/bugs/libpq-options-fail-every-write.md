# A URL with other libpq options passed `check --offline`, and then no write worked

**How it showed.** With `gssencmode` or `channel_binding`, the server refused each connection.

**Cause.** asyncpg sends an option that it does not know to the server, as a setting.

**Fix.** config/libpq.py lists the options that are obeyed, and the values that may be dropped. Loading the file refuses any other by name.

**Cost.** `channel_binding=require`, `gssencmode=require`, `require_auth` and `sslrootcert=system` cannot be used, since asyncpg lacks them.

**Test.** tests/stores/test_settings.py.
