# A give-up that was taken over could abandon a standby, at any later time

**Found by** an independent check of the core, as a lead from reading the code. The simulator showed it.

**How it showed.** An operator named a live standby in `--give-up-on`, to give up one file. The controller died. When it returned the standby happened to be away, and the order abandoned it, with whatever only it had. However much later that was, the order also gave up whatever was open by then.

**Cause.** Each run of the order asked afresh whether the standby was silent. And only moves lapsed.

**Fix.** The operation records that the standby answered, and then never abandons it. Like a move that has not begun, it goes on only within five minutes of its first controller's end. Otherwise it ends as `needs_attention`.

**Cost.** The operator must give a lapsed order again.

**Test.** `test_an_order_that_is_taken_over_gives_up_only_what_the_operator_meant` in tests/simulation/test_interrupted_giving_up.py.
