# Bursts of resends

**The problem.** An independent check's fuzzer showed [a resend that committed twice](bugs/simulated-rows-forgot-a-request.md), which no ordinary seed had. It takes three tries of one request,
two of them with no outcome, across a restore. An ordinary client resends only after its try has ended, and no ordinary fault loses the guards' outcomes while their intents get through.

**The choice.** Adding those to the storm would have changed what every seed does. So `--bursts` is a storm of its own, modelled on that fuzzer. It adds give-ups and choices that race resends,
and a rule that holds each resend's answer to the first try's. It has no site that goes on alone. The tests run 12 such seeds.

| Storm | Carried | Seeds | Failed |
| --- | --- | --- | --- |
| `--bursts` | None | 225 | 137, 169, 202, 209 |
| `--bursts` | Some | 220 | |
| `--bursts` | All | 100 | 373 |
| The check's own fuzzer | Some | 173 | 70110 |
| The check's own fuzzer | None | 105 | 72085 |

These ran on several commits between `ecc3068b` and the fix of 70110.

| Seed | What it was | Then |
| --- | --- | --- |
| 70110 | [A false alarm of the harness](bugs/third-failover-lists-a-moot-loss.md) | Fixed |
| 137, 169, 202 | The first try had been given up, so its resend rightly got a new version. The new rule looked for that write's own line, but the key's line stood at a later write. Only 137 was traced. | The rule looks for the rollback too, and all three pass. |
| 209 | The report did list the write. The simulator read the findings after a restore had taken them. | It reads them first. |
| 373 | A resend committed ahead of its first try, which the failover applied. `custody` took only a later write for the end of a stranded one. | The rule is **wider**, by that one case. test_excuses.py has its bounds. |
| 72085 | A slow first try was answered with the version that its resend had got at the other site. `one_writer` took that for a second writer. | In `--bursts` alone, such a try counts as a resend. |

## Two leads from a lab

The same check left two observations untraced. Its clients' record explains both, and neither is a wrong answer.

**One put was read under two versions.** It committed as 3-4479 at a site that was being cut off, and got 504. That site served it for 2 s, until its lease ended.
After the failover the resend committed once, as 5-4700, on the same condition. The manual had said that only a database's takeover can undo an unanswered write that has been read, and now names a failover too.

**A `maybe_lost` line stayed open after a restore.** The guards and the database had been killed together. Of the puts in flight, only one was neither served afterwards nor replaced.
It had a condition, so no recovery may apply it, and after a restore nothing can show how it ended. Only `--give-up-on` closes such a line, as the runbook says.
The record does not name the line's key, so this is by elimination.
