# Replacing the authority certified the stolen key again (K328)

**Found by** an independent check of upgrades and backups.

**How it showed.** After the manual's three steps, every machine had its old `node.key`, under a certificate of the new authority.

**Cause.** `init` kept each machine's key for ever, and signed it again.

**Fix.** Each new certificate has a new key, at the yearly renewal too.

**Cost.** `install` replaces two files in place of one. A process keeps its last good pair until both fit.

**Test.** `test_the_authority_is_replaced_in_three_runs_and_each_trusts_the_one_before` in `tests/cli/test_inventory.py`.
