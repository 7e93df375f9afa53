# The Patroni watcher promoted an old disk (K107)

**How it showed.** The synchronous replica came back on a disk from an earlier timeline, and the primary died while it was catching up. The watcher had it promoted without an acknowledged row. Where the superuser could log in only by the Unix socket, the watcher did nothing and said nothing.

**Cause.** It took the stream's `latest_end_lsn` for the end of the primary's log. While an old timeline is being sent, that is only the end of that timeline. It also logged in at `connect_address`, and dropped every error.

**Fix.** The watcher asks the leader with `IDENTIFY_SYSTEM`, under the replication account, which pg_hba.conf must admit anyway. It acts only if the replica has since flushed that position on that timeline, has not restarted, and is still that leader's synchronous replica. It logs in locally as Patroni does, and logs why it cannot. We did not use the position that the leader publishes in etcd, since that is up to `loop_wait` old.

**Cost.** One connection to the primary for each restart and timeline. With the socket-only login the replica led after 0.4 s, and with TCP after 0.7 s (one run each). Patroni itself still promotes an old disk that lacks less than `maximum_lag_on_failover`. The harness must then notice that the database has gone backwards.

**Test.** tests/lab/test_patroni_watch.py.
