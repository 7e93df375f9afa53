# An overtaken switch was done without its bodies

**Found by** an independent check of switches that owe bodies.

**How it showed.** Twice a switch ended as `done` when a switch back had overtaken it, with no proof that its site held the owed bodies.

**Cause.** The last drain stopped at any later move and reported no fault, and a switch that was overtaken before its trial writes never began it. The model had no later move.

**Fix.** After a later switch the drain goes on, and only its proof makes the switch `done`. If that fails, or a failover has come, the switch ends as `unknown`, like others that were overtaken.
model/owed.pml has the later switch, and the mutant `DONE_ONCE_OVERTAKEN`.

**Cost.** An overtaken switch ends later, by as long as its bodies need, or by 30 s if none comes. One that a failover overtakes before that proof exits as `unknown` where it used to be `done`.

**Test.** `test_an_overtaken_switch_is_done_only_with_every_body` in `tests/simulation/test_owed_bodies.py`.
