# A controller that answered was trusted to know, and a silent one to have stopped

**Found by** an independent check of the fixes of K201, K207 and K208.

**How it showed.** With the writer's database down, the old site's `/api/status` gave 0 open findings. No `resume` ran if a switch's controller restarted without its database. A frozen controller's `pause` hook took effect after the other site's `resume`.

**Cause.** An answer to a ping was taken to show that the controller could read its records. A hook runs on while its controller is frozen.

**Fix.** Counts are given only if the writer's records were copied in the last 2 s. The other site pays a `resume` once they have been unreadable for 5 s, if no controller there runs an operation. For a switch it also waits until the scribe has given up, within `--max-pause-s`. After a rehearsal it pays again when the hooks' time is up.

**Cost.** `resume` can run twice.

**Test.** `ask_the_old_site`, in tests/simulation/test_controllers_knowledge.py. Also `restart_the_controller_without_its_database` and `lose_touch_with_a_rehearsal`, in tests/simulation/test_pause_hooks.py.
