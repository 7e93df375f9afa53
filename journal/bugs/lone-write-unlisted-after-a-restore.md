# A lone site's write is not listed if its database is restored before the rejoin

**Open.** No fix has been tried.

**Found by** the simulator, in seed 310611 with `--lose-data` at `244267b`. It has not been shown on real stores.

**How it showed.** West went on alone, acknowledged writes and stopped. East was told to go on without it. West's database was then restored to before those writes, and west rejoined.
Seven keys were left at older versions, with no line for the lost writes. The failover's report was incomplete, and said that `rejoin` would add them.

**Cause.** `rejoin` finds the writes of a voided history in the rejoining site's rows. West's keeper still named them, but drops that history as soon as it meets the higher epoch.

**A fix** cannot bring the rows back, but could list them. The keeper would have to keep the intents of a voided history until a rejoin has read them, which changes what it stores.

**Test.** `test_a_lone_site_s_write_is_listed_though_its_database_was_restored_before_the_rejoin` in tests/simulation/test_going_alone.py is expected to fail. It passes without the restore.
