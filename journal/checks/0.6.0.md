# An independent check of 0.6.0

A model that wrote none of the code recorded what its own clients sent and got back while real labs failed, and held each record to the promises.
It found one wrong answer and one rebuild that never ended. Both are fixed. On the last code, `45456012`, 32 scenarios broke no rule. The scripts are not in the repository.

## The promises

| The requirements or the manual promise | The record must not show |
| --- | --- |
| One site writes in an epoch, and the fence holds. | One epoch acknowledged at both sites, or a new write accepted at the standby |
| A switch loses nothing. No failover with a complete report loses a carried put or a transaction. | An acknowledged write that the writer does not serve, or a carried put listed as lost |
| A switch pauses for at most 60 s, and a failover reports in 5 minutes. | A longer one, by the operation's own record |
| The report has no omissions. | A bare put that is not served, or a key that stays unavailable, with no line |
| The report is true. | A served or refused write called `lost`, two lines for a key, a wrong total or actor, or a conflict with no rival |
| An acknowledged delete never reappears. | Deleted data in a read, an S3 listing or a query, at either site |
| Missing data is unavailable, never wrong. | Bytes or links that are not those of one write to that key |
| A refused write has no effect. | Its data, anywhere |
| A condition is judged truly. | Two successes on one version, a write passed over, or a 404 or 412 without a cause |
| A resend takes effect once. | A second version, or a refusal after a success, unless the first try was lost |
| A transaction is whole or absent. | Part of one, unbalanced accounts, or a sequence number in two rows |
| The gateway empties the application's cache at a move. | An entry that outlives one |
| The repair drops nothing, and ends. | A stranded write removed with no successor, an open line, a 503, or sites that differ at the end |

## Method

Twenty HTTP clients sent carried and bare puts, conditions, deletes and resends to Lorewiki, about 100 a second, a third of them to eight keys.
With one shard, boto3, the AWS SDK for JavaScript, psycopg, asyncpg and node-postgres used the gateways beside them. The two JavaScript clients joined at `a7274a40`. Readers asked both sites throughout.

Most scenarios aim a second fault or a command at a mechanism, often timed by the controller's log. Each then mends the lab, gives up what no site has, resends every unanswered write that has an idempotency key, and reads every key at both sites.

| In the middle of | Came |
| --- | --- |
| A switch | The death of a scribe, a primary, the relays or the old site; `abort`, `audit`, `rehearse` and `failover` |
| A failover | The new site's rows or files restored, its harness or primary killed, or a shard frozen; the witness killed or rebooted; the old site woken |
| The repair, a rejoin, a give-up or a choice | A failover back, either database restored, a takeover, the source killed, or the harness and databases killed everywhere |
| A takeover of a killed, frozen or slow primary | A dead scribe and auditors, the new primary's death, a switch or a failover |
| A restore | Dead guards, two more restores, a failover, an `audit`, or keepers on old disks |

**The checker catches faults.** It caught all 27 that were planted in a record of the last run, one at a time. It also caught a real loss: restoring both sites' databases loses carried puts, since their parcels have been erased. The `damage` report listed those.

## What it found

| Fault | Afterwards |
| --- | --- |
| [An acknowledged SQL delete reappeared.](../bugs/retry-that-matches-no-row.md) It had matched no row, because of a commit that a failover then left out. `ON CONFLICT DO NOTHING` lost its row likewise. Reading the code found it, and a lab showed it. | Of 20 forms of such a statement, one with `RESET ALL` still failed after the first fix. None fails now. |
| [A rebuild chased a growing table](../bugs/full-copy-chases-a-growing-table.md) for 4 minutes, until we stopped it. | The rejoin took 13 s under the same load. |

## The runs

All labs but the pair, which has no witness, had relays. `cells` and `bare` have two cells and no gateway, and `bare` carries nothing. The machine's load was mostly 45 to 130, and reached 327.

| Commit | Lab | Scenarios | Write requests | Reads | Transactions | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `9e704783` | gateway | 14 | 42,490 | 83,210 | 5,258 | Two alarms, below. A fifteenth was **the endless rebuild**. |
| `d5e86d4d` | gateway | 13 | 35,945 | 63,187 | 4,419 | One alarm. A script showed **the reappearing delete**. |
| `42d422cc` | cells | 7 | 15,050 | 29,235 | | Pass |
| `42d422cc` | bare | 5 | 19,154 | 30,497 | | Pass |
| `e740dd8b` | ha | 1 | 1,140 | 2,412 | 123 | Pass |
| `a7274a40` | ha | 5 | 12,968 | 23,873 | 1,990 | Pass, but **one of the 20 forms failed**. |
| `a93c8e92` | gateway | 4 | 8,151 | 15,334 | 1,451 | Pass |
| `a93c8e92` | pair | 4 | 11,328 | 13,637 | 1,639 | Three passed. Our script broke one off. |
| `4b13963b` | gateway | 2 | 7,762 | 11,493 | 1,211 | One alarm |
| `f8548683` | gateway | 6 | 18,942 | 29,591 | 2,665 | Pass |
| `7209cfdc` | ha | 4 | 5,787 | 11,563 | 921 | Pass |
| **`45456012`** | ha | 8 | 14,341 | 23,671 | 2,009 | Pass |
| **`45456012`** | gateway | 16 | 46,152 | 76,428 | 6,508 | Pass, and so do all 20 forms. |
| **`45456012`** | cells | 4 | 8,047 | 16,394 | | Pass |
| **`45456012`** | bare | 3 | 9,762 | 14,464 | | Pass |
| **`45456012`** | pair | 1 | 5,976 | 5,239 | 682 | Pass |

We judged the four alarms to be our own mistakes, and changed the checker or the script. Nobody else has reviewed those changes.

- Twice, a failover lost a bare put that a later write had replaced, and its resend got 412. The manual says so, and the rule now allows it.
- One was the restore of both databases. That scenario now allows a listed loss of any put, as those with `--confirm-down` do.
- One rebuild ran `adopt` before `rejoin`, and broke off before it had read which lines were given up.

The rule on dropped writes came later, and at first flagged lines that a later delete or a conflict had replaced. It now allows those.

**False alarms passed the drills' 2%.** In the last run, 61 of the failovers' 1,420 lines were `maybe_lost` for a key with no unanswered write. Those that we traced in earlier runs were refused by the old site after it was cut off, which the new site cannot know. These reports are small, so such lines weigh more.

## Not covered

- Peak load, more than two cells, many machines, real power cuts, damaged files, skewed clocks and upgrades.
- Django, adopted buckets, migrations, HAProxy, `run`, the console and security. [The check as a user](as-a-user.md) has some of those.
- Whether each `stale` or `dangling` line is needed, and the lines of adopted rows.
- A second effect of one write on a key that a report lists, since a replay looks the same. The rules on deletes and stale reads still apply there.
- The last run repeated only part of the scenarios, for lack of time. Each ran once, so a narrow race may have been missed.
