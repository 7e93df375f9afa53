# Writes were acknowledged under settings that lose them

**Found by.** A review of the project's own records.

**How it showed.** A real PostgreSQL with `fsync = off` committed writes, as did one behind a pooler that drops `synchronous_commit`, and one with several hosts and no synchronous replica. A Cassandra with its default `commitlog_sync: periodic` took bodies. No power was cut.

**Cause.** Only `check` looked at the settings. We had thought that [refusing would turn another team's change into an outage](../defaults.md). But an acknowledgement that may be false is worse.

**Fix.** Each commit reads `fsync` itself, and sets `synchronous_commit`. The Cassandra adapter asks each listed node at least every 5 s while it writes, and refuses if any is unsafe or may not be asked. The trial writes fail in the same way, so `status` names the setting and a switch is refused. A missing synchronous replica is only reported: [refusing was tried, and undone](one-database-node-stops-writes.md). Behind one address nothing shows whether a replica can take over, except Patroni's own file, so that case is only reported, and only under Patroni. A takeover that loses writes is still found and listed like any restore.

**Cost.** A site with such a setting takes no writes until it is mended. A Cassandra node that is not in `hosts`, or is silent, is not asked.

**Test.** `test_no_write_commits_while_fsync_is_off` and its neighbours in tests/stores/test_postgres.py, the pooler's in test_database_checks.py, and `test_a_user_who_cannot_read_the_settings_is_not_told_that_they_are_safe` in test_cassandra.py.
