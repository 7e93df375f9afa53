# A planned switch cut off slow `on_commit` work

**Found by.** Reasoned in the project's own records, and then shown on a lab.

**How it showed.** Work that took over 5 s after its commit was refused, so half of a save was made, and its request got 504.

**Cause.** The scribe took 5 s of silence for the end of the work, and nothing ever broke that silence. It also fenced when its own patience ran out.

**Fix.** The guard tells its site's scribes each second that the work goes on, so silence means a dead process. The old scribe waits for up to half of the time that the switch may pause writes, and
then aborts the switch, with that reason, instead of fencing. The new site goes on draining meanwhile.

**Cost.** Commits that have such work are refused during the wait, which counts as the switch's pause. Work that never ends keeps every planned switch from going ahead until its process is ended.

**Test.** `tests/adoption/test_django_answers.py::test_a_switch_waits_for_slow_work_after_a_commit`, and the tests of sequels in `tests/simulation/test_transactions.py`.
