# The steps of the upgrade to 0.7.0, and of restoring an earlier dump, were incomplete (K331, K332)

**Found by** an independent check of upgrades and backups.

**How it showed.** After the changelog's steps, the writer refused each insert into a table with a function, if another role could create in any schema of that table's owner, or owned a type there. And the runbook's restore of a dump from 0.6.1 always exited with errors, if a schema other than `public` had a deferrable trigger.

**Cause.** The changelog's rule was narrower than the code's. The runbook's `DROP SCHEMA` left the tables `siteswitch_twins*`, which lie in the application's schemas.

**Fix.** Both steps are corrected. The code is unchanged, so the two scripts, which follow the old steps, still show what they showed. Making those tables of a type in siteswitch's own schema would let the `DROP` take them along. That was not built.

**Cost.** None.

**Test.** None. The corrected steps have not been run.
