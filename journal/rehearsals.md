# A rehearsal

**The problem.** A dry run passed while a hook was failing. It also drained nothing, read nothing back and left no record, so nobody could say when a switch had last been known to work. Wikimedia's cookbooks have `--live-test`, and AWS evaluates its plans regularly.

| Question | Options | Choice |
| --- | --- | --- |
| Who drains? | The controller could run the scribe's code itself, with no new call. | The scribe. A rehearsal should fail if the scribe cannot reach the old scribe or the auditors. |
| Does it take the scribe's lock? | A switch does. | No. A move must never wait for a rehearsal. |
| Does it hold back large uploads? | A switch does, on a full link. | No, since it runs unattended. So it can fail where a switch would succeed. |
| How does a hook opt in? | A key of its own, or `operations`. | `operations`, which needs no new setting. |
| Where does the alert get its time? | A bookmark in the standby's database is one read, but is lost with that site. | The history, which both sites have. A scrape reads its last 1,000 operations. |

## Comparing reads under load

Two looks at a busy key differ for no fault. The sample reads the standby's watermarks first, and compares a key only if its newest write lies below them at both sites. A key that differs is looked at again, since its body may have been removed after its row was read.

Rows can be scanned only in the order of their keys, and a random key nearly always lands before or after all the real ones. So the random runs begin at random *versions*. A body is checked against its row's digest at the standby, and crosses the link only if that fails. A body over 4 MiB is checked by its size alone.

**Tests.** tests/simulation/test_rehearsals.py, and the runbook's planned move.
