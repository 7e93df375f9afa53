# Checks that excused too much

## The problem

Outside checks of 0.3.0 broke three promises that our own judge and simulator had passed. Each of our excuses had been added for one honest case, and covered far more.

| Checker | It excused | It now excuses |
| --- | --- | --- |
| The lab's judge | Refused writes while any node was down: 650 s passed with one dead cache node. It looked only around switches. | Only the time in which the writing site lacks a store's quorum, every scribe or web process, or two places. `writes_go_on` holds the same 60 s with no switch. |
| | "Not found" for good, after one unanswered delete | Only for writes sent up to 10 s after that delete ended, or after the faults that could have held it |
| The simulator | The pause of any switch near a fault or another order: three in four | The time in which the writing site cannot work, and 4 s after it. The pause is timed at the databases, not taken from the operation's word. |
| | Every main rule, in the seeds whose stores lose data | Nothing, unless the last whole rows are lost after the journal was collected |
| | Whatever an `audit` would mend, since the recovery ran one | Nothing. The recovery runs none. |

## Choices

**The judge is told which nodes a site needs,** as quorums in the record's plan. Judging by role names alone cannot tell a small lab's only primary from one of Patroni's two.
A list of harmless roles would have been shorter, but would excuse a dead spare.

**The new site's faults excuse nothing until it may have the writing.** A first draft excused the faults of whichever site wrote next, and so passed a writer that
refused writes for a minute while its standby was dead, if a failover followed.

**An unanswered delete is bounded by versions, not by reads.** It lies below the first version given to any write that was sent after it must have arrived. Treating it as
used up once a read had said "not found" would be tighter still, but is wrong when two are open.

**A body that a store loses by itself is not held against the moment a move ends.** No journal can tell of it. The in-memory stores note what each fault took. Such a body must be in
the report once that says `stores_verified`, and must be whole or given up in the end.

## What turning the rules on showed

With the rules simply forced on, before the scrubber, 21 of 200 seeds that lose data failed.

| Seeds | Finding | Verdict |
| --- | --- | --- |
| 11 | A move ended with a body missing that a fault had taken | The rule above. Two kinds were real faults: see below. |
| 10 | A restore lost a write that a later write then replaced, and it was listed | The rule's mistake. A restore does not end the epoch, so the loss was real. |
| 1 | A cache that came back from a snapshot served an old page | The model's mistake. The real adapter checks the server's run id on each read. |
| 1 | A transaction was kept without an earlier one | Real, and ended by carrying transactions in the journal |

Two seeds had two of these. Three seeds of 0.3.0 had first shown the real ones, and are now scripts.

| Seed at `ed9a5ba` | What happened |
| --- | --- |
| 31337193 | The writer's database was restored to before an acknowledged transaction, and went on to take later ones. |
| 31337335 | The standby's auditor had logged two bodies as gone, and was waiting before it repaired them. A switch ended there, and reported nothing. |
| 31337595 | The new site's content store was wiped between the opening of its epoch and the answer. That alone is no fault, but sweeping the moment showed one: wiped after the first round of the drain, the switch still went ahead, and every read failed. |

The next run, of over 230 such seeds with no `audit`, failed 5 times: a put that was in flight at a restart listed twice (2), a transaction that committed on what it had read
before two failovers, a site that was given up on and had lost transactions' values, and an `audit` that crashed as a failover opened.

## The independent check's rules in the lab's judge

Moved: nothing excuses losing what the new site had shown as the standby; a page needs its file at either site; a `lost` write was not refused and is not served; one loss has one
finding; damage has a cause; a conflict has a rival; nothing is given up on nobody's word; `counts` counts the lines; a dry run moves nothing; a shorter `--max-pause-s` binds.

Not moved: the rules on adopted tables, Django, old buckets, `status`, `lagging`, `abort` and `conflicts resolve`. They need clients and episodes that only that check has.

## Excusing only what a fault touches

Several of the simulator's rules still went off for a whole seed. The in-memory rows now note which writes each restore took, so a rule can excuse just those.

| It excused | It now excuses |
| --- | --- |
| Moves, omissions, false alarms, freshness, conditions and progress, once the only whole rows had been restored | Progress, and the losses whose record was in those rows, and only if the rows end up older than the journal |
| Any listed loss and any conflict of a transaction, after any restore or void range | A row that a restore took or made a site miss, or whose outcome lies in a void range |
| Every omission from an incomplete report | What the journal does not name, or a restore took from the new site |
| A `damage` line for a write that was never set aside | Nothing. The excuse hid [a bug](bugs/lost-before-the-journal-said-so.md). |
| A switch's pause, while links or stores failed at random anywhere, or a spare scribe was down | The time in which a message or database call of the writing site was in fact lost or held up, or the scribe in office was down |
| A body missing after a move, if any fault had taken it | The same, unless the store was wiped before the move. A loss that leaves no sign can be found only by comparing the stores. |
| A transaction's values at a keeper, for 90 s after the last switch | 1 s |

Only one of 200 seeds with `--lose-data` restored the only whole rows, so the first excuse had hardly been tried. We forced that in 88 storms, of which 78 got there, with no excuse at all.
Five failed: one by [a loss hidden behind a mended body](bugs/loss-hidden-by-a-mended-body.md), and two by mistakes in the new rules. Two passed after that fix, which shifts a seed, and were not traced further.
The sequence `restore_the_only_rows` now plays it in some seeds.

Two rules were wrong, and each now allows one case. A transaction that never committed must be listed even if a later one changed its row.
And a voided failover's line was true when it was written, though a restore has since taken the record of its loss.

## The limits of the excuses

A review found one excuse too wide, and no test for the limits of others. `tests/simulation/test_excuses.py` alters the record of a sound run to just outside each, and requires the offence.

- A void range had excused a passing tear in any earlier unanswered transaction. Now the row must lie inside the range, or be on record as lost.
- A `damage` line's loss is dated by the writes of its own shard only. We took that out, and a sound script then failed: another shard answered between a restore and its discovery. So it stays.
- One rule was wrong, and now allows one more case. In seed 310560 a restore took a delete from the new site, the report rightly listed the row beneath it, and the rejoin brought the delete back.
  Such a write no longer counts as having arrived, if the site still lacked it as the line was written.
- A second rule was wrong. It took a write for lost only if a site still had a record of the loss at the end. In seed 310670 east's lone write was voided, listed and replayed, and a wipe then took the only record,
  since the journal carries none for a voided write. West's earlier "not found" was then called stale. Seed 400193 did the same for the older puts beneath a listed one.
  A voided put now counts as lost if a restore took it or its record, no site holds it, and a line lists it or a later put of its key in that void range.
  Every rule for lost writes then applies to it.
- The case of seed 310560 came again for `damage` lines, in seeds 410180 and 410435. A restored writer may not ask a fenced site, so its line is true when it is written.
  Such a line is now excused too, but only if its repair ended it as `removed`. As a conflict it is still an offence.
