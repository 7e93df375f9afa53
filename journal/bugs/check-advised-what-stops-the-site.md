# `check` passed, or advised, what stops the site

**How it showed.**

- With a new name for a site (K234) or a second shard (K235), `check` advised restarts, and each restarted process served nothing. The first reproduction of K235 seemed to pass in a rerun, only because it looked for "shard" in the answer, and the answer quoted a folder whose name had that word.
- After a keeper moved, `check --rolling` blamed the running keeper for ever (K237). The controller that it asked still had the old address.
- With `synchronous_standby_names = '*'`, the other site's subscription became the synchronous replica (K233). PostgreSQL gives a subscriber no way to decline that.
- A bucket behind a proxy that refuses more than 1 MiB stayed `ready`, since the trial write has 4 KiB.

**The cause of the first.** Every difference between a file and a process had the same fix, and `--rolling` hid them all. That included a file that no longer loads.

**The fix.** `protocol/rollout.py` gives each difference its fix. What the stores record (the sites' names, the number and order of the shards, and `slices`) must be undone, and a file that cannot start a process must be corrected. `--rolling` hides neither, and while either stands no restart is advised.
`--rolling` asks a controller that has loaded the file, if any has. If none has, the problem says to restart them first. `check` names a setting that matches the subscription. The bucket's check sends a full-sized part of an upload that does not exist, once a minute, so nothing is stored.

`check --offline` also refuses several hosts in one string, a store's port out of range, a URL of another kind, a bucket written as a URL, one Cassandra host at both sites, and a controller with no `http`. It allows one `datacenter` at both sites, which two separate clusters may have. In one cluster, the keyspace's record of its owner refuses the second site.

**Tests.** `test_no_restart_is_advised_or_allowed_with_a_change_that_would_stop_the_site`, `test_restarts_can_go_on_once_any_controller_has_a_keeper_s_new_address`, `test_a_setting_that_lets_the_other_site_be_the_synchronous_replica_is_named`, `test_a_proxy_that_refuses_large_requests_blocks_the_site` and `test_a_mistake_is_named_by_its_key`.
