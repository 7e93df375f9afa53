# A scribe that could not reach its database kept office

**Found by** an independent check of standbys and spares, on 759d12a5.

**How it showed.** The path from the scribe to the database was cut. Every commit of adopted rows failed for as long as anyone waited, beside a healthy spare. `status` showed no problem, and `/writable` answered 200.

**Cause.** A spare looked only at pings and heartbeats, and no trial write needs the scribe's database.

**Fix.** Each scribe keeps trying its site's databases, and answers a ping with those that it cannot reach. A spare takes over once it has reached one of those for 8 s, if it lacks none that the other has. Until then, or with no spare, `status` and `/writable` say that a site with adopted tables takes no writes. Commits were back after 17 s, in one run.

**Cost.** With adopted tables, each scribe runs one empty statement every 2 s, and a guard that is asked for `/writable` makes one more call a second.

**Test.** `test_one_that_cannot_reach_its_database_gives_way_only_to_a_spare_that_can` and the test after it, in tests/simulation/test_replacing_scribes.py.
