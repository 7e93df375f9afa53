# Going on from a copy of the standby's backup gave the deployment a new id

**Found by** an independent check of the operator's tools.

**How it showed.** Both sites were restored from the standby's dump, and the writer's record of its owner was removed, as the runbook says. After `failover --accept-backup` every other store was refused as another deployment's, and no write opened.

**Cause.** Empty keepers learnt the id only from the writer's databases, and drew a new one if those had none.

**Fix.** A return to backups is no new deployment, so it also asks the other site's databases, and then the site's body stores. A first start still asks neither.

**Cost.** None.

**Test.** The second return in `test_a_backup_from_between_two_returns_to_the_same_backups_is_refused`, in tests/readiness/test_owners.py.
