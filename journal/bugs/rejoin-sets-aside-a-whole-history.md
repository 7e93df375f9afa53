# A rejoined site answers 404 for old keys until they are replayed

**Open.** Found by seed 4293 of the simulator with `--lose-data`, the only failure among 244 fresh seeds. Seed 7043, with `--carry some` too, gave the same answer after a restored standby had taken over.

**How it showed.** The writer's database was restored from a backup older than the journal, and the writer went on alone. After the other site had been admitted again, and for some 7 s until the replay, it answered 404 for pages that it had served before.

**Likely cause,** from one trace. The rejoin sets aside every write that the backup lacks, and the other site had collected the revisions beneath those. Neither site has one to uncover, so the key looks absent. It is listed as lost meanwhile, and is then replayed or kept as a conflict.

**A possible fix.** guard/collected.py already answers 503 for such a key while a site is `overcollected`. Admitting the site clears that mark, which should stay until the repair has ended.

**Test.** The seed is an expected failure in tests/simulation/test_seeds.py. It is not strict, since any change of timing gives the seed another history. It needs a script.
