# A failover was called refused, and then took effect

**Found by** the simulator, in seed 300265. It has not been shown on real processes.

**How it showed.** A controller froze just after a failover's check. The spare took the order over while the site was cut off, and answered "refused" and "Nothing changed".
The first controller woke and told a scribe to begin, and the writer moved.

**Cause.** The spare saw that no scribe had the order, and took that for proof that none would get it.

**Fix.** If the first controller had passed the check, a spare that would refuse answers `unknown`, with its reason.
Barring the order at the scribes would not prove a refusal either, since a scribe that restarts forgets.

**Cost.** The same `unknown` is given when the first controller is dead.

**Test.** `test_a_failover_that_a_frozen_controller_may_yet_begin_is_not_called_refused` in tests/simulation/test_failover_outcomes.py.
