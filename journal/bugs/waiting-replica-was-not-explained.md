# Only Patroni's log said why a shard had no primary

**Found by** the third run at the full size, and traced by an independent check of standbys and spares.

**How it showed.** A primary dropped its slow replica and then died. The shard took no write until it was started again, and only the replica's log named the way out.

**Cause.** The replica may lack acknowledged commits, so it waits to compare logs. That is right: only an operator can say that the other disk is lost for good.

**Fix.** When only a replica answers, `status` and `check` say so, and give both ways out, with the `patronictl` command.

**Cost.** None. The shard still takes no write until an operator acts or the primary returns.

**Test.** `test_a_shard_with_only_a_replica_says_what_to_do`, in tests/stores/test_postgres.py.
