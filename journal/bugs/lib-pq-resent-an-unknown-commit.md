# Go's lib/pq was told "refused" of a write that stood

**Found by** an independent check of applications and their connectors.

**How it showed.** `db.Exec` returned 57P03, and the failover applied the write. Once, one call inserted its row twice.

**Cause.** The driver takes every FATAL for "nothing was done", so database/sql sends the statement again, and reports only the last try.

**Fix.** The error that leaves a commit open has ERROR as its localized severity, which is the one that the driver reads, and FATAL as the other. A ReadyForQuery follows it, and then the connection ends. The driver still resends if the gateway dies without a word, as it does with PostgreSQL.

**Cost.** Some drivers learn only at their next call that the connection has ended.

**Test.** `test_an_unknown_outcome_closes_the_connection`, in tests/gateway/test_connections.py.
