# A migration's step that called the guard took effect twice

**Found by** reading the code, while [a second run's changes of files](second-run-of-a-migration-changes-files.md) were being fixed.

**How it showed.** A step called `guard().put`. After a switch, the new writer's run of the migration stored a second key.

**Cause.** If the writes move between the two sites' `migrate`, the second run is at a site that writes. Only Django's storage asked whether it was in a second run.

**Fix.** `guard().put` and `delete` ask too, and refuse as at a standby. That holds for the whole process but its requests, since a step may use other threads. A step that opens a schema editor of its own no longer ends the second run early.

**Cost.** A job in a process that is running such a migration is refused its writes of keys meanwhile. A step that opens a guard of its own, or calls the HTTP guard, is another client, and is not refused.

**Test.** `test_a_step_s_own_call_to_the_guard_takes_effect_once` in tests/adoption/test_second_runs.py.
