# A schema's upgrade kept giving way to the harness's own calls

**Found by** running the test of an upgrade under load on two cores.

**How it showed.** Five of six databases took 7 to 29 s to upgrade, and logged up to 18 deadlocks each. An order that came meanwhile to a site of 0.3.0 was refused, with no writer named.

**Cause.** The upgrade locks every table of the schema in one transaction. The auditors and the guards call the database without a pause, and lock those tables in other orders, so on a busy machine nearly every try ended in a deadlock. The upgrade gave way each time, until its wait had doubled past `deadlock_timeout`. From then on each deadlock cost it a second.

**Fix.** While an upgrade runs, a second connection ends each of the harness's own sessions that is deadlocked with it. It still gives way to an application's.

**Not chosen.** Taking every lock first deadlocks in the same way, and `LOCK` on a view locks the catalogs behind it. A cancel in place of an end could reach a later statement, in its wait for the replica.

**Cost.** One more connection during an upgrade, and two small queries in each routine look at a schema.

**Test.** `test_an_upgrade_gives_way_in_a_deadlock_only_to_the_application`, in tests/stores/test_upgrade.py.
