# The last reviews and records of 0.7.0

A checker who wrote none of the product recorded clients where that had hardly been tried, added the tests that were missing, and read the last changes before they landed. [The promises](promises-of-0.7.0.md) were listed anew.

**No client got a wrong answer, and no record broke a promise.** The load average was 50 to 120 on 32 cores, so no time here is a measurement.

## The records

The clients and the judge are those of [ways-in](ways-in.md). `bounced` is a failover under load after which the old site is back within seconds. `rested` leaves the deployment idle before its faults.

| `ways-in/record.py FOLDER` | Code | Requests | Acknowledged |
| --- | --- | --- | --- |
| `lone witness=false` | e0c9c319 | 9,944 | 2,886 |
| `bounced names store_tls=true` | e0c9c319 | 11,328 | 3,451 |
| `restored names 'replication="journal"'` | e0c9c319 | 21,791 | 5,755 |
| `bounced ha names store_tls=true`, two workers | 0eba58a4 | 11,523 | 3,107 |
| `rested` | 4214a9c0 | 12,182 | 3,199 |
| `armed` | 800b846f | 14,826 | 3,929 |
| `bounced names store_tls=true` | 11a5ef14 | 12,516 | 3,900 |
| `bounced ha names store_tls=true`, two workers | 7eae2b5b | 11,818 | 3,619 |

The judge caught all 18 errors that were planted in the `armed` record. None was planted in the others. Its rule on unavailable files has now had cases to judge.

The judge raised one alarm, in the first run, and was wrong: it demanded a complete report with only one place up. It now demands one exactly when no place was confirmed down. Another reviewer found that as strict.

`moves/record.py RUNS overload` offers Lorewiki about 1,650 writes a second, cuts the writer off, fails over, and heals the link some 20 s later. It passed on 800b846f, with 27,067 acknowledged writes.

**Not tried:** several cells behind HAProxy; Cassandra with the gateways; an armed failover's hooks on a lab; a failover at 2,000 writes a second with the old site back in seconds. Nothing showed that the deployment was at rest in `rested`. Under subscriptions, the far site's `rows` URL stays an address even with `names`.

## The check after the last fixes

Another checker, who wrote none of the code, repeated the records on 2eb9ea1b. Each ran once, two at a time, at a load average of 30 to 130. **All six passed, with no alarm.**

| Run | Moves | Requests | Acknowledged writes | Verdict |
| --- | --- | --- | --- | --- |
| `bounced ha names store_tls=true`, two workers | 2 failovers, 1 switch | 10,724 | 3,050 | All 22 rules held. |
| `lone witness=false` | 1 failover, 2 switches | 8,861 | 3,075 | 21 held. |
| `rested` | 2 failovers, 1 switch | 12,978 | 4,137 | 21 held. |
| `restored names 'replication="journal"'` | 3 restores, 1 failover, 1 switch | 19,718 | 6,167 | 21 held. |
| `armed` | 3 failovers, which all fired unaided | 16,955 | 4,983 | 20 held. |
| `moves/record.py RUNS overload` | 1 failover, 1 switch | 84,189 | 34,104 | All 13 of the drills' promises held. |

A rule that is not counted had no case. `armed` makes no switch, and only in the first run was a file with no open write unavailable after a failover (3 reads). In each of the first five records the judge caught all 18 planted errors. Every rejoin ended `done`, and so did every move but the lone failover, whose report is rightly incomplete.

These were looked into, and break no promise:

- `overload` counted one false alarm in 68 lines. Its report lists a page of an editor, whose writes the judge does not see. It ended with 14 conflicts, each with a rival.
- In `armed`, one S3 put to the frozen writer ended as 500, which leaves its outcome open. The gateway logged no failure. It was probably an upload in parts, whose error within a 200 boto3 turns into 500, but the record does not say.
- Each closing `check` needs attention, with warnings alone. The nodes' files have no `[adopt]`, and in the first run the operator's `rows` URLs differ from theirs too.
- Auditors and scribes log "Future exception was never retrieved" for a `ConnectionResetError`, 29 times in the four runs that were searched. The first run also logged one fatal error of a closed TLS transport. Neither was traced further.

**This check does not cover:**

- The three last fixes themselves, which rest on their own tests. No run arms a failover with hooks, makes one cell's comparison fail beside another's, or checks a search by actor.
- The scenes `moves`, `nodes`, `troubled` and `reseated`, so neither a replaced place nor `rekey`. Nor the HTTP guard, upgrades, the long drills, the full size, or what is listed above as not tried.
- A report's completeness under a large loss. No report of the first five runs had over five keys, and both of `rested` were empty. `overload` stalls no store.
- The promises beyond the judges' rules, which is most of [the list](promises-of-0.7.0.md). The [known issues](../../docs/known-issues.md) stand.

## New tests

- test_doubted_looks.py. Six safeguards of the conditional put that takes one round trip had no case in test_early_conditions.py. With each one taken out of `Waves._foresee`, exactly its own new case fails. Two cases set the guard's state directly. The conditions in its callers were not taken out.
- test_bounded_losses.py runs `at_risk_seconds` of 0 and 3 on a lab, and an armed failover that declines and then fires.
- test_new_site.py shows that `migrate` is refused beside a guest, and runs once it is removed.
- test_postgres.py covers the retry of 716dfb08. It was not run against the earlier code. That commit and e0c9c319 were read, and are sound. The latter's 16 MiB is for each lane, so a process that serves many cells can hold more.
- test_buckets.py has what [the last weaker test of 0.6.1](changed-tests-of-0.6.1.md) lacked.

## What was found

All but the first were found by reading.

| Find | Outcome |
| --- | --- |
| With one empty adopted table, four idle switches paused for 0.33 to 0.89 s. With none, each took 0.09 s. The sequences' numbers crossed the link on a new connection. | They go with the handoff, since 866a5d63. The last two records' switches paused for 0.53 and 0.42 s under load, where earlier ones took 1.1 to 2.2 s. |
| An armed failover's controller that froze, and was replaced, could wake and run the `before` hook against the current writer. | Fixed before it landed. |
| Resting would have slowed the tables' duties from 0.5 s to 4 s at a node whose file has no `[adopt]`, and could have made a probe outlast HAProxy's second. | Fixed before it landed. |
| A guard that joined between two tries of a check passed untried. | Fixed in e19bc6a7. |
| The rewritten manual had three untrue sentences, and had lost the promise that nothing is given up unasked. | Mended in e0955fc3. |

**The review missed one loss.** With the numbers in the handoff, a switch did not take a `setval` that only the journal held. A lab test caught it before the two commits landed together, and 11a5ef14 fixes it.

One false alarm seems possible, and was not run. Behind a key's line, a named put with no body may be listed as dangling although a whole put with no actor lies above it. That omits nothing.

## The runbook

On a lab, with only the manual, these ended as written: a planned switch and its way back, an emergency, a conflict, an armed failover, the refusals, a power cut everywhere, and a database that goes backwards. After a power cut with one place still down, `status` misleads, and the runbook now says so. `pg_restore`, a rebuild and both sites from backups were not run.

## Tests and checkers that lost lines

| Change | Verdict |
| --- | --- |
| The simulator's excuse for a revision that a recovery applied | As strict. It needs the same revision and request, and five planted cases cover its parts. |
| The drill `troubled-move` reconciles before it replaces a place | As strict. It must still end `done`. |
| The checker of conflicts, with three sites | As strict for any run of two. |
| test_armed.py, for hooks that now follow the opening | As strict for the new behaviour. |
| test_lost_keys.py, test_command.py | Stricter. |
| test_tables.py, and the applications' drills | As strict. The one dropped case proved nothing, and has a successor. |
