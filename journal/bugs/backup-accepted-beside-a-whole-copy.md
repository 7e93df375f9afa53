# `status` advised `--accept-backup` though the old site had a whole copy

**Found by** an independent check of the operator's tools.

**How it showed.** Between a failover and its rejoin, the new writer's database went back to before the journal. The advice was followed, and the rejoin left the sites unlike. A give-up then removed a file that the old site served. A plain `rejoin` would have brought everything back.

**Cause.** Only a site that had rejoined was asked for a whole copy.

**Fix.** Any site that has not been given up is asked. If it has a whole copy, `status` and the refusal name the rejoin. If it is silent, the order needs `--confirm-down`.

**Cost.** One more option in that emergency.

**Test.** `test_no_backup_is_accepted_while_the_old_site_may_have_a_whole_copy`, in `tests/simulation/test_backups.py`.
