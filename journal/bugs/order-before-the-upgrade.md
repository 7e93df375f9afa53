# An order that came before the schema's upgrade was refused, for a wrong reason

**Found by** running the test of an upgrade in an emergency on two cores. That test was then made to wait, which an independent check called weaker.

**How it showed.** A site of 0.3.0 was started on this release. A failover right afterwards was refused, since "east's database does not answer". It did answer.

**Cause.** The nodes start in any order. Until the auditors have upgraded the casebook, it lacks a column that a controller needs to record an order. The controller took every error for silence.

**Fix.** The refusal names the upgrade, and the controller forgets the order. A command gives it again each second, for up to 120 s. It repeats only a refusal, so no order runs twice.

**Not chosen.** The controller cannot do the waiting: it must answer within 6 s, and an order that is not on record by then is `unknown`. Recording the order in the old schema would start a failover on tables that still await their migrations.

**Cost.** Such a refusal is not in `history`. The console and other clients of the API must repeat the order themselves.

**Test.** `test_a_writer_that_does_not_come_back_from_the_upgrade_loses_nothing_unlisted` in tests/packaging/test_upgrade.py no longer waits, and has a case in which the auditors start after the order. Also tests/cli/test_early_orders.py.
