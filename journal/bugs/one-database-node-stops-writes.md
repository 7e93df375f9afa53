# Losing either database node of a shard stopped its writes

**Found by** an independent check of the core, on an `ha` lab.

**How it showed.** With the replica killed, or the primary killed and the replica promoted, every write to that shard got 503 until the node was back: 74 s of 75. That breaks N1 and N2.

**Cause.** [Our own fix](unsafe-store-settings.md), which was never released. A commit was refused if the URL listed several hosts and `synchronous_standby_names` was empty.
But Patroni in `synchronous_mode` empties that setting whenever the replica is away, which is safe because it then promotes nobody. We had tested the refusal on one server with no Patroni, and had not run the long drills.

**Fix.** The refusal is taken out. `check` still fails while no replica is synchronous. These other ways were weighed by reasoning:

| Option | Why not |
| --- | --- |
| Refuse only while a replica streams and is not named | A frozen replica looks like one that streams until `wal_sender_timeout`, and one that returns is named only at Patroni's next round. Both would stop writes in an ordinary fault. |
| Refuse unless Patroni runs the server | It lets through the likeliest mistake, Patroni without `synchronous_mode`, and stops other managers that empty the setting. |
| Refuse until the database has once had a synchronous replica | A database that is restored or made while its replica is away would take no writes. |

The old fault takes a broken assumption (U2) and a failing `check`, and its losses are listed as `damage`. The new one took one ordinary fault.

**Cost.** With an asynchronous replica that takes over, writes can be acknowledged and then lost, as in 0.4.0.

**Test.** `test_writes_go_on_while_the_replica_is_away_and_check_says_that_none_is_synchronous` in tests/stores/test_postgres.py. It replaces the test of the refusal.
