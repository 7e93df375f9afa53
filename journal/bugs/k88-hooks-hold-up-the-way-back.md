# K88: the way back from a failed switch ran the `before` hooks while no site wrote

**Found by.** An independent check of the operator's tools.

**How it showed.** The target's bucket filled during the drain. With a hook of 55 s, writes were refused for 65 s. With
a hook that takes a lock, they stayed down.

**Cause.** The way back was an ordinary switch, with hooks of its own.

**Fix.** It is marked as part of the switch that it undoes, and runs no hook. That switch's `after` and `abort` hooks
run once it has ended, and name the writer.

**Cost.** A hook no longer hears of the way back as a separate operation.

**Test.** tests/simulation/test_rival_orders.py, `test_a_way_back_runs_no_hook_whatever_the_switch_is_called`.
