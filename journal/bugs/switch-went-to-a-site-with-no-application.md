# A move was done to a site that could not serve

**Found by** independent checks of applications, of upgrades, of the operator's tools and of the armed failover.

**How it showed.** A switch ended `done` at a site with no `run` for the website, and at one whose `siteswitch_tables` was still 0.6.1's, where every commit failed. It skipped the check of logins while the writer's controller was down, and missed a role that had just logged in. An armed failover opened a standby whose guards had died 4 s before.

**Cause.** Each operation had its own list of checks, and went ahead unless it knew a reason not to. A silent controller counted as a writer that needs nothing, and a guard's last word as proof that it runs.

**Fix.** One table, in protocol/needs.py, says what each operation needs, from whom and how fresh. A switch, a rehearsal and `arm` hold a roll call of guards and runners at both sites, and wait for a controller that has only just started. Missing evidence refuses them, unless the operator gives `--accept-untried`, and only warns a failover's dry run. `arm` records what both sites run, and the firing holds a roll call against that record. It cannot use a switch's checks, which compare the tables with the lost site. `status` gives the same reasons in `armed.obstacle`.

An outdated `siteswitch_tables` now keeps its site from taking over. One that is too old for any commit also fails each trial write, and so `/writable`.

**Cost.** A switch with no controller at the writer needs `--accept-untried`. The writer's guards each try their stores once more before a switch, and an armed failover waits for a roll call, of up to 1.5 s if a guard has died. Jobs are told apart only by their program's name.

**Test.** tests/simulation/test_needs.py.
