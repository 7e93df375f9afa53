# Two restarted keepers and a frozen one held up a switch's abort (not fixed)

**Found by** the simulator: seed 7401378 with `--carry all --repair`, at 1faec0b0.

**How it showed.** `planned_switch: at 28.403 s: writes have been paused since 22.24 s by a switch that allows 1 s, though they could go on`. The run broke no other rule. Each place has one keeper.

| Time, s | Event |
| --- | --- |
| 21.14 | East's keeper is killed. East writes on, with west and the witness. |
| 22.22 | West's scribe asks east to yield, and is killed. East fences. |
| 22.28 | West's keeper freezes. |
| 22.31 | East's keeper restarts, and begins to check its disk against its peers. |
| 23.08 to 23.37 | The witness's keeper is killed and restarts. It votes from 24.35. |
| 26.99 | East's keeper votes. Neither it nor the witness's has taken an append since it restarted, so neither is `attentive`. |
| 27.37 | The checker's 4 s after the witness's return are over, and it begins to count. |
| 28.57 | West's keeper wakes. East opens epoch 9 at 28.59, and acknowledges a put at 28.63. |

**Cause.** An abort is an election. When no keeper that answers is attentive, `Candidate.doubt` wants the keepers of both sites. East and the witness had both stopped since they last heard a scribe, so they cannot rule out that west was told to go on alone meanwhile. Opening without west could then make two writers. The wait is the one [after a power cut everywhere](../../docs/runbook.md#after-a-power-cut-everywhere), and lasts until west's keeper answers or the operator gives `--confirm-down west`.

So the election is right, and the checker is wrong that writes could go on. `PauseWatch._can_write` counts two places whose keepers run, and does not ask whether either is attentive. Nothing is lost, and no answer is wrong.

The manual shares the gap. The guarantees say that restarting only a keeper's process costs nothing, and describe the wait only for a machine that has restarted.

**Age.** `protocol/election.py`, `protocol/tips.py`, `protocol/quorum.py` and `simulation/pauses.py` are the same as at e0c9c319, and so is the rule for when a keeper is attentive. The seed was not replayed there.

**What a fix would take.** The guarantees must first state this wait. The checker could then excuse the time in which no keeper that the site reaches is attentive and the other site's keepers are silent. It should work that out from the faults, since a keeper that wrongly stayed inattentive would otherwise excuse itself. We did not widen it beyond the guarantees.

**Also seen.** East's keeper took 4.7 s to vote, though the witness answered it at 22.32. `_check_against_peers` waits a full second for a frozen peer, and the witness was dead by then. Had it voted at once, east might have reopened before the witness died. That would narrow the window and not close it, and was not tried.

**Test.** `test_a_switch_aborts_within_its_limit_though_two_keepers_restart_and_the_third_is_silent` in tests/simulation/test_short_pauses.py, which is expected to fail. The guarantees now state the wait.
