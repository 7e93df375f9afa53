# `--give-up-on` fenced a healthy standby

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** With only its controller down, or one upload slow, the standby was abandoned and the command said `done`.

**Cause.** Any failure to ask the other site was taken for its absence.

**Fix.** A member is abandoned only if none of its keepers, auditors, controllers or stores answers for three seconds. Otherwise a shard gives writes up only if the other site could be asked for them.

**Cost.** A standby that has lost one store for good must be stopped before it can be given up.

**Test.** `test_a_standby_without_its_controller_is_not_abandoned` and `test_a_standby_behind_a_slow_upload_is_not_abandoned` in tests/simulation/test_custody.py.
