# Writes got 504 after a firewall had dropped idle connections (K112)

**How it showed.** After a quiet spell, writes timed out and a switch aborted, though the URL asked for keepalives.

**Cause.** asyncpg does not know libpq's keepalive options, so the harness stripped them, and set none itself.

**Fix.** runtime/keepalive.py sets them on each connection to PostgreSQL and to the cache, on those for small blobs, and on those between the harness's processes. The first probe goes after 10 s, or as the URL says.

**Cost.** A packet every 10 s on each idle connection. The S3 and Cassandra libraries set their own, and `ss` shows their timers under a minute.

**Test.** `test_an_idle_connection_is_kept_alive` in tests/stores/test_settings.py.
