# A process that started beside a silent database never became ready

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** `/serving` was still 503 after 120 s.

**Cause.** The scan was retried for ever, and only one step of filling spent the patience.

**Fix.** One watch ends the wait when filling has come no further for 30 s, wherever it is waiting. Filling goes on afterwards.

**Cost.** A silent store's keys are passed over after 24 s, not 30.

**Test.** `tests/simulation/test_silent_stores.py::test_filling_waits_30_s_for_a_silent_store`.
