# A `pause` hook took effect after `resume`

**Found by** an independent check of the commands (K208).

**How it showed.** Its controller was killed, and it ran for 25 s with a timeout of 5.

**Cause.** Only the controller enforced the timeout.

**Fix.** A watchdog kills the hook's process group when the controller dies, or a second after the timeout.

**Cost.** A shell for each hook, which needs `timeout` and `head`.

**Test.** `test_a_hook_ends_with_its_controller_or_its_time`.
