# Puts were acknowledged beside a restore that was held up, and then lost

**Found by** an independent check of restores and upgrades, once.

**How it showed.** A slow query held up `pg_restore` at the writer. 14 puts were acknowledged meanwhile, and were then listed under `damage`.

**Cause,** from reading. Each process vets its database every 5 s. So the auditors can stop copying from it while a guard still commits.

**Fix.** The commit itself looks for the first of the harness's triggers that a restore drops. A put from before that moment is as exposed as in any loss of a database.

**Cost.** One look at the catalog for each batch of commits, not measured.

**Test.** `test_a_connection_that_was_vetted_before_a_restore_settles_and_commits_nothing`.
