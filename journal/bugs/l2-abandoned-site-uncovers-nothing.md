# A key read as absent after a failover to an abandoned site and back

**Found by** the simulator, in seed 505492555 at `994e3bc`.

**How it showed.** A key that had been acknowledged and shown answered "not found", though nothing had removed it.

**Cause.** Having given up on the other site, the writer retired the revision that this site had. That site then took over after all, and declared the newer ones lost. When the first site took over again it undid them, with nothing beneath. Only a rejoin copied such revisions back.

**Fix.** Superseded revisions stay while the journal still reaches back to the abandoned site, which is as long as it may take over.

**Cost.** After `--give-up-on`, old revisions go only once `retention.journal_records` have passed.

**Test.** `test_a_write_that_an_abandoned_sites_failover_undoes_uncovers_the_one_before` in tests/simulation/test_long_outage.py. The seed itself runs differently on later commits.
