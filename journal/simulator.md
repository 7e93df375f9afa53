# The simulator, and what it found

## Running the harness unchanged

The harness is asyncio throughout, so the simulator replaces the event loop, not the code. Each callback belongs to a process. A frozen
process's callbacks wait, and a killed one's never run. Cancelling its tasks would have run their `finally` blocks, which a real kill does not.
For the same reason the garbage collector is off, and each seed runs in a forked process that exits without tidying up.

A seed takes about 5 s of wall time on a busy machine, for about 57 simulated seconds. The profile is flat: the time goes to the harness's own
heartbeats and polling, with real encoding and real SQLite. Slowing those timers would simulate a different system, so 100,000
seeds would take about 17 hours on 8 cores, and need many machines. About 2,400 on one machine found the first nine kinds of bug below.

## Bugs

Each is now a script in `tests/simulation/`, filed by subject, and each script was seen to fail without its fix.

| Harm | Cause |
| --- | --- |
| Acknowledged writes lost, and in no report | The new scribe died once its losses were safe. The auditors moved the marks past them, and the second promotion began the report above them. |
| A planned switch ended with a file missing | An old writer's auditor, whose view of the state was stale, took the new site's writes for its own and skipped them. |
| The only whole copy of a file removed | A rejoining site collected a revision as superseded, by a lost write that it had not yet set aside. |
| A failover was "refused", took effect, and never got a report | Its opening had reached one keeper, and a later takeover built on it. |
| A switch was "aborted", or a failover "refused", and then happened | The scribe was only frozen. |
| A switch said that nothing was lost, after a failover | It took another operation's move for its own. |
| Deleted bytes stayed for good | A body was copied back after its sweep; or copied ahead of a row that never came. |
| A finding stayed open for good | The lost write's own site had deleted it afterwards, and swept the row or the body. |
| No scribe ever took office again | An epoch was built on an entry that only one keeper held, and that keeper lost its disk. |
| A report was never written, so no rejoin could start | The nearest keeper had collected its first entries, though others had not. |
| Deleted bytes outlived an audit | A full copy brings only the newest rows, so nothing at that site named the older bodies. |
| An aborted switch overstated its pause | The check was counted. |

The first fix for bodies copied back went by a watermark that can itself go back, and later seeds failed again. It now asks the rows whether
anything claims the body.

## Large runs

| Commit | Seeds that ran | Failed |
| --- | --- | --- |
| `76530f8` | 77,500 | 253 |
| `daea072` | 97,500 | 135, and 4 more in batches that were stopped |
| `d1f43e8` | 19,500 | 18, and 1 more in a batch that was stopped |
| `cc9e027` | 9,200 | 5, and 3 more in batches that were stopped |

Two kinds of returning delete showed only at this scale.

- **A void range took tombstones with it** (19451, 35231, 44939 and 65200 at `daea072`). A forced failover voids the versions that
  it cannot vouch for. When the site's own keeper was behind its database, those included acknowledged deletes. A delete may
  always be applied, so the range now spares them. The stores' contract suite holds this.
- **A site that wrote alone confirmed a resent delete** (110684 at `d1f43e8`). It refuses new deletes, but the resend was answered
  from the database, and the first try had reached no second place. The other two places came back, formed a majority, and
  served the key. Such a resend now stays unknown until a second place is back. Two scripts failed to recreate the seed's
  timing, so the test checks only the answer to the resend.

The seeds that the first release left open are explained in [going alone](going-alone.md), [orders](orders-found-by-seeds.md) and
[repair](repair-found-by-seeds.md). Each round of fixes was followed by a run of fresh seeds, and each run found something rarer.

| Commit | Seeds | Failed | The system's fault | The simulator's |
| --- | --- | --- | --- | --- |
| `9cf6428` | 12,000 | 2 | 410402 | 409952 |
| `ca996fb` | 57,000 | 12 | 501068, 575970, 579204, 517255, 524218, 533063, 547822, 504278 | 507591, 546304, 561877, 584274 |
| `de3cab6` | 30,000 | 5 | 723748, 718766, 830186 | 806029, 855989 |

- 533063 and 547822 were made by the fix for 410402, which also refused a *takeover* at a site that had been given up on. 579204 passes
  with the fix for 501068, and was not traced apart.
- 517255 and 723748 are deletes that came back, [one cause](losses.md). Both need the writer's database restored from a backup within seconds of a delete.
- The simulator's own faults were two disks lost at once (507591), a risk that the operator had accepted (561877), and checks that judged a read
  or a report by what happened only afterwards. Someone who had not written them reviewed each changed check.
- Seed 825105 at `de3cab6` never ended: it took 32 GB and was killed, and its batch is not counted. Both sites had lost their rows, and each lane read the
  journal afresh twenty times a second while it waited for a copy. With the garbage collector off, that piles up. The waiting is a
  stated limit. A lane that waits now reads the journal once in 10 s.

The same commit, `ca996fb`, failed 5 of 200 random drills on real stores, and the simulator could have found only one of the four causes. Two drills hit a crash in
a native driver. One was the drill's haste. One showed that the simulator's check was blind: it dated a body from its newest resend, so a resend that crossed
a delete looked new. Neither kind of evidence replaces the other.

## Runs for 0.3.0

They followed the source as it changed, on a busy machine. From 2,000,000 on, only the one seed in four that takes a detour was run. At `2c85448`, just before 0.2.0, 1,000 seeds from 900,000 had passed.

| Commit | Seeds | From | Failed |
| --- | --- | --- | --- |
| `4ecdfd3` | 775 | 1,000,000 |  |
| `d60b9ef` | 621 | 1,000,775 |  |
| `1ffed57` | 348 | 1,001,396 | 1001712 |
| `1d0b823` | 266 | 2,000,001 | 2000475 |
| `f8c458e` | 766 | 2,001,120 |  |
| `88ca913` | 570 | 2,004,223 |  |
| `aad5ae6` | 1,074 | 2,006,400 |  |
| `b406bc7`, before a rebase | 538 | 2,010,634 |  |
| `cdba2ce` | 36 | 2,012,871 |  |
| `229ea01`, before a rebase | 706 | 2,012,989 |  |
| `a145c1a` | 160 | 2,015,567 |  |
| `9625a48` | 209 | 2,016,201 | 2016324 |
| `cbc672b` | 444 | 2,017,010 |  |

The first two failures were a new rule's, and [the third](repair-found-by-seeds.md) the system's. Plain seeds found little. Most of the faults below came from
a stricter judge, from new detours, and from reading the logs of seeds that had passed.

Another 500 passed at `5d47d3b`. Then came these. All but the first also had `writes_once`, `fresh_reads` and the rule against silent losses applied to seeds whose stores lose data.

| Commit | Seeds | From | Made to take | Failed |
| --- | --- | --- | --- | --- |
| `25fda9b` | 400 | 3,000,000 |  |  |
| `a053580`, before a rebase | 300 | 3,000,400 |  | Two, under the stricter rules only, by the simulated cache's snapshot |
| The same, before its last fix | 300 | 4,000,000 | Held calls | 4000011, 4000249 |
| `fa64732` | 100 | 5,000,000 | Held calls | 5000046 |
| `e025b3f` | 100 | 5,000,100 | A restore |  |
| `94aaee2`, `a088b8f`, `521ecea`, `71a78a5` | 700 | 7,000,000 | Either, in every second hundred | 7000349, under the stricter rules only |

With 7000349 mended, 2,600 seeds from 8,000,000 passed under the ordinary rules: 1,000 at `2fc9425`, 1,200 at `1519515` and 400 at `2b9787a`.
After [the change to the opening](pulse.md#the-opening-and-older-scribes), 800 from 9,100,000 passed: 400 on the way to `89f8cc4`, and 400 at `8ad8404`.
Of 200 from 9,200,000 at `be96a6c`, one failed. So did one of 3,300 from 9,300,000 and 9,500,000, at `4cc421b` to `7f3eeca`. Both were [the system's](orders-found-by-seeds.md#a-promotion-that-was-begun-twice). 1,100 then passed at `8fe30f5`.

In 4000011 and 4000249 a line was `maybe_lost` for an older write, but named a newer one whose row had arrived. The repair closed it as never committed. It did the same to any line
that a report had left unchecked. Those now end as `restored`. The other two are in [pulse](pulse.md).

The detour that holds calls came from [a fault that no seed had found](losses.md#one-loss-with-two-findings). With that fix taken out, 1 of 72 such seeds finds it.
It found no other fault of that kind.

## What the judge could not see

Three faults were found by other means after 100,000 seeds had passed over them. Each rule below has a case in `test_safeguards.py` that breaks it with the fix taken out.

| Blind to | Why | Now |
| --- | --- | --- |
| A rival writer | Every write in a voided epoch was excused, since two sites that each go on alone may count in either order. | Only if the order that gave that site the writing, with `--confirm-down`, came after the higher epoch had opened. |
| Two successes for one `If-Match` | Conditions were judged by what databases committed. | Also by what clients were told. |
| "Not found" at a rejoined site | Reads were not judged for freshness once any store had lost data. | A site whose own rows never went back must still hold what it has shown. |
| Transactions | No client made one. | An application commits them in a third of the seeds. Their keys are ordinary ones, so their repair is not covered. |

The third rule was first too strict, and failed 1001712 at `1ffed57` and 2000475 at `1d0b823`. One of the standby's readers had passed over the cache and seen a new row,
while the cache still said "not found". The standby may trail, so the rule now also looks at the site's rows.

## Wrong guesses

- Short histories (`journal_records` of 0) had a healthy standby refused as "not copied", since a store's beacon trails its watermark. The
  configuration now has a floor.
- Several failures were the simulator's. Its network let a long call wait out its whole timeout on a dead peer, which the real one does not. Its
  checker demanded that a file be as new as a page's link before that file's write was acknowledged.
- Two removals of a safeguard first passed unnoticed: the checker took a read that began at the very instant of a delete's acknowledgement to be
  concurrent with it.
- Two faults cannot be survived, and were taken out: losing the keeper's disk of a site that writes alone, and restoring both sites' rows to before
  the journal's start.

## Steering

Line coverage of 120 seeds showed what the storm never reached: two orders racing, dry runs, `status`, and bodies too large for the cache. All
were added. Still unreached then were a repair's rollback to an older revision, and the rewriting of pages after giving up on a file.

## Asking more of seeds whose stores lose data

Those seeds are held to fewer rules. As an experiment the other rules were applied to them too, and the offences read rather than counted.

| What broke | Verdict |
| --- | --- |
| A switch said "none was lost" and lacked an acknowledged row (1001652 at `1ffed57`) | A fault. The standby was restored after the drain had checked that row. Its marks had not moved, so nothing showed it. A switch now aborts unless each database is in the life in which the drain began, for one local query inside the pause. |
| A report was "complete", and lacked an acknowledged row (2001577 at `f8c458e`, 2005366 at `88ca913`) | A fault. The new site was restored during the failover. A promotion now begins again if the database's life has changed, and a report whose rows mark has fallen below the opening is incomplete. |
| The writer served an older row, or judged a condition by it, just after its restore (2003229 at `f8c458e`) | The backup was as new as the marks, and the next pulse had not come. We first wrote that down as a limit. Then a seed showed that it can bring back a delete, and [it was closed](pulse.md#until-the-next-pulse). |
| The writer served an older row just after its cache came back from a snapshot | The simulated cache keeps its mark then. The real adapter ties it to the server's `run_id`. |
| A move left a body missing, with no line | A single body had been corrupted below its watermark, which is a stated limit. |
| A restored database's open intent is `lost`, though it never committed | First left, since a repair took a `maybe_lost` write's absence at the intact site for proof that it never committed. [Now mended](pulse.md#a-presumed-write-is-maybe-lost). |
| The writes of a site that wrote alone vanished with its restored rows (2000150 at `1d0b823`) | They had no other copy, and the report was marked incomplete. |

The first detour for [a put with no fate](pulse.md) broke nothing in 40 seeds with the pulse switched off: the marks moved after its backup, and gave
the restore away. With the auditors stopped first, 3 of 24 seeds caught it, and none of 100 with the pulse on. One of those 100 found something else.
A switch had fenced and could not finish, and a failover to the same site waited 57 s for it to give up. The switch now yields within a second.

## The first run under the strict rules

Seeds 7,000,000 to 7,001,999 ran at `2161855`, in 552 s with 30 jobs, and 22 failed. The 200 seeds of the tests had shown none of these.

| Seeds | What broke | Cause |
| --- | --- | --- |
| 14, such as 7000627 | The sites' heads differed in `last_delete`. | An older tombstone was collected beneath one that a failover then undid. |
| 7001054 | An acknowledged put was dropped as never committed. | After two quick failovers, the report took its loss for superseded. |
| 7001620, 7001804 | A transaction's deletes were kept without its puts. | A fenced site had never been given the first sealing key. |
| 7001890 | A report listed a write of its own new epoch. | It was still open when that site's database was restored. |
| 7001272, 7001327, 7001488 | A lost row had no line. | The rule was wrong: a kept transaction of the same epoch had replaced it. |
| 7000854 | A keeper still held sealed values. | The rule looked before the standby had verified them. |

## The second run

At `994e3bc`, 1,520 seeds from 10,000,000 ran as they come, and 480 from 10,100,000 with `--lose-data`. Six failed.

| Seed | What broke | Cause |
| --- | --- | --- |
| 10000385 | A put outranked a later delete. | Each site had been told to go on, and [the earlier order won](going-alone.md#both-sites-are-told-to-go-on). |
| 10000092 | A transaction was kept without an earlier one. | The writer died between giving its first sealing key away and keeping it. |
| 10100099 | A `maybe_lost` write had "arrived". | The rule was wrong: the write never committed, and its key was written again before its loss was recorded. |
| 10100311 | A switch was done, and a write was missing. | The new writer's database was restored after the switch, 20 ms before the operator heard of it. It served nothing. The rule is left as it is. |
| 10100028, 10100317 | A key read as absent, though an older write had been acknowledged. | A newer write was lost and listed, and the older one had been collected at one site and restored away at the other. The promise allows "not found" for a listed key. The rule is left as it is. |

The check of whole transactions at every moment had been off after any restore or void range. It is now on whenever a site would serve its tables, and excuses only rows in a void range, rows that were given up,
and, at a standby that was copied in full, rows whose delete the readers are waiting for. With it on, the old code fails [a script](whole-transactions.md#a-database-that-was-restored-past-erased-values).

The profile is still flat. The judge's own looks were the only part that could go without changing what is simulated: eight seeds took 59.8 s of processor time, not 66.5, with the same fingerprints.

Later runs followed the source as it changed.

| Commit | Ordinary | With `--lose-data` | Failed |
| --- | --- | --- | --- |
| `cb25f1e` | 400 from 10,300,000 | 150 from 10,400,000 | 10400102, a repair that [read a wiped writer's losses](store-states.md#which-site-can-vouch-for-a-write). 10400093, like 10100311; the rule then judged no move whose new site was restored after it had finished. A review found that too weak, and it now judges what the site held just before the restore. 10400115, like 10100028. 10400108, where the write had been replayed but its line had not yet been copied to the new site. |
| `b745e54` and `c511407` | | 120 from 10,700,000, and 150 from 10,710,000 | |
| `0a0b656` | 300 from 10,500,000 | 200 from 10,600,000 | 10600044 and 10600081 list one loss both as damage and in a failover's report. That probably comes from letting a restored writer list its losses while the old site is fenced; it is not mended. 10600120, like 10100028. 10500193 lists a replaced row as `maybe_lost`, and was not traced. |

Plain seeds almost never tell both sites to go on. Steering 110 of them through that found [four faults in twenty minutes](going-alone.md#both-sites-are-told-to-go-on). It is not yet a detour, since three such seeds still fail.

## The third run

Two runs of 2,000 seeds were begun at `da50c3d`. The machine's load was 40 to 200 on 32 cores, and no run came near its end. Each was stopped so that the next could use the fixes.
The first two printed only failures, so their counts are lower bounds.

| Commit | Ordinary | With `--lose-data` | Failed |
| --- | --- | --- | --- |
| `da50c3d` | At least 173 from 810000000 | At least 155 from 810010000 | 810000032, [a sound database distrusted](bugs/sound-database-distrusted-after-a-switch.md). 810000045 and 810000122, a lost put that waited beneath one that nobody could vouch for. 810000101, [a rejoin that could never end](bugs/wiped-writer-and-lone-site-wait-for-each-other.md). 810000172, [a line that stayed open](bugs/line-of-a-voided-failover-stayed-open.md). 810010154, [a revived loss](bugs/full-copy-revived-an-ended-loss.md). |
| Near `a3fc1a2`, with [stricter rules](strict-checks.md#excusing-only-what-a-fault-touches) | | 25 from 810020000 | |
| Just before `485c69e` | 195 from 810040000 | 200 from 810030000 | 810040014, [a wipe hidden by its watermark](bugs/store-goes-back-under-its-watermark.md). 810030095: the rule took a row that had gone with the only whole rows to have arrived. |
| `3b99208` | 123 from 810050000 | 74 from 810060000 | 810050021: the rule did not count the transactions that a wiped standby missed as lost to its restore. They were listed, in an incomplete report. |
| `b4d3425` | 83 from 810070000 | 81 from 810080000 | 810080031: the rule held an incomplete report to a put whose delete a restore had taken. |
| `8e2adab` | 83 from 810090000 | 84 from 810100000 | 810100069, [a loss listed twice](bugs/loss-listed-again-after-a-restore.md) |

The three rules were ones that had just been made stricter, and each is still stricter than at `da50c3d`.

Seed 27 at `485c69e` served a page whose link named a put that had never committed, 1.3 s after the rejoin had closed that put's line. Such a key does not exist, and may be listed.
The rule was older than links to lost creations, and now holds until the line has ended.

## The fourth run

Two runs of 2,000 seeds were begun, from 300000 and, with `--lose-data`, from 310000. At a load of 40 to 140 on 32 cores, 800 and 750 had ended when the time was up.
The first 150 dated a `damage` line's loss by every shard's writes, which is stricter than `d8f740c`, and lacked its fix for seed 300040.

| Seed | At | What it showed |
| --- | --- | --- |
| 300040 | `bc71282` | The simulated operator kept a table's stranded row, which takes SQL that the rows in memory lack. It now keeps the current one. |
| 300168 | `bc71282` | [A row served ahead of its transaction](bugs/row-copied-ahead-of-its-transaction.md). Fixed. |
| 300265 | `bc71282` | [A refused failover that took effect](bugs/refused-failover-begun-by-a-frozen-controller.md). Fixed. |
| 310269 | `bc71282` | [A finding that could never end](bugs/presumed-replay-never-ends.md). Fixed. |
| 310560 | `244267b` | [A mistake in a rule](strict-checks.md#the-limits-of-the-excuses). |
| 310611 | `244267b` | [A lone site's writes, unlisted after a restore](bugs/lone-write-unlisted-after-a-restore.md). Fixed. |
| 310670 | `244267b` | [A mistake in a rule](strict-checks.md#the-limits-of-the-excuses). |

Two more failed in a run of seeds 100 to 159 with `--lose-data`, and were traced later.

| Seed | At | What it showed |
| --- | --- | --- |
| 114 | `822986c` | [A deleted write in a report](bugs/deleted-write-listed-after-a-wipe.md). Fixed. |
| 119 | `2be51c3` | [Refused puts listed as maybe lost](bugs/put-abandoned-during-a-refill.md). Fixed. |

## The fifth run

Two runs of 2,000 seeds were begun side by side, from 400000 and, with `--lose-data`, from 410000. They had six jobs at the lowest priority, at a load of 20 to 350 on 32 cores.
After 90 minutes 875 and 850 had ended. The runs moved to a later commit three times, so that they also tried the fixes.

| At | Ordinary seeds | With `--lose-data` |
| --- | --- | --- |
| `2be51c3` | 400000 to 400374 | 410000 to 410349 |
| `5f725f2` | 400375 to 400674 | 410350 to 410649 |
| `23c849a` | 400675 to 400824 | 410650 to 410799 |
| `28baf00` | 400825 to 400874 | 410800 to 410849 |

| Seed | At | What it showed |
| --- | --- | --- |
| 400060 | `2be51c3` | [A report that never ended](bugs/report-waits-for-a-void-opening.md). Fixed. |
| 400161 | `2be51c3` | [A failover in the middle of a rejoin](bugs/failover-back-waits-for-the-rejoin.md). Fixed. |
| 400193 | `2be51c3` | [A lone site's writes, unlisted after a restore](bugs/lone-write-unlisted-after-a-restore.md), as in seed 310611. With that fix it showed [a mistake in a rule](strict-checks.md#the-limits-of-the-excuses), and with both it passes. |
| 410180 | `2be51c3` | [A needless conflict](bugs/refill-leaves-a-needless-conflict.md). This form of it is open. |
| 410323 | `2be51c3` | [A key lost at a site that had been given up on](bugs/given-up-site-lacks-an-earlier-revision.md). Fixed in part. This seed also wipes the other site before the rejoin, which the fix does not survive. |
| 400503 | `5f725f2` | [A body that a rejoin did not put back](bugs/body-beneath-an-open-loss.md). Fixed. |
| 410435 | `5f725f2` | The same conflict as 410180, in the form that is fixed. |
| 410685 | `23c849a` | [A stranded write dropped early](bugs/full-copy-drops-a-replayed-write-early.md). Fixed. |
| 400814 | `23c849a` | `progress`. A gap in the simulator's operator, which is unchanged. |

In seed 400814 a keeper had lost its disk, so only `--give-up-on` could close its site's `maybe_lost` lines. The operator gives that order only if every open line is `maybe_lost`.
One `lost` line stayed open too, on a page that had a later `maybe_lost` write and listed a `maybe_lost` file. With the order given, the seed breaks no rule.

Of the tests' own 200 seeds, seed 197 failed at `6e8b32d`, with [a write that was listed twice](bugs/late-loss-from-the-old-writer.md). That is open. All 200 passed at `28baf00`, but only because later changes had shifted that seed.

## The sixth run

Seeds 60000 to 60999 ran with and without `--lose-data`, and 6 of those 2,000 failed. Each hundred had its own `--carry`. The run moved to later commits as fixes and narrower rules came.

| At | Ordinary seeds | With `--lose-data` |
| --- | --- | --- |
| `9e704783` | 60000 to 60699 | 60000 to 60599 |
| `f8548683` | 60700 to 60799 | 60600 to 60699 |
| `7209cfdc` | 60800 to 60999 | 60700 to 60899 |
| `45456012` | | 60900 to 60999 |

| Seed | `--carry` | What it showed |
| --- | --- | --- |
| 60100 | `all` | [Lines that needed giving up after reboots](bugs/rebooted-keepers-need-a-give-up.md). A script of its kind now passes. |
| 60717 | `some` | `progress`. The writer was lost a second after the other site's keeper had rebooted, so nobody could deny some parcels. That is a known issue, and the rule does not excuse it. Its trace also showed [a shard that stayed closed](bugs/transactions-keep-a-restarted-shard-closed.md), which is fixed. |
| 60859 | `some` | `progress`. Keepers at both sites lost their disks after an incomplete failover, so an adopted row that no site had stayed `maybe_lost`. Unlike a put's line, it held up its row's four older lost changes. [Fixed](bugs/doubted-row-holds-up-its-change.md). |
| 60931 | `all` | `carried_puts_last`. The first writer was lost before the sites had agreed on a sealing key, and was given up. It then took over without a rejoin, and could open no parcel. The put was listed as lost, and the rejoin found it replaced. [Fixed](bugs/carried-under-an-unshared-key.md). |
| 60820, 60937, with `--lose-data` | `some`, `all` | `fresh_reads` and `no_wrong_data`. A file read as not found after the operator had given up its lost write, whose body was damaged or wiped at both sites. Its earlier revision had been collected. The line says "removed", but there is no tombstone, which the rules demand. We took the rules to be at fault. [Fixed](bugs/given-up-key-has-no-tombstone.md). |

The open ones were read from their traces, and have no scripts. Only 1 of the first 1,300 runs failed, and 5 of the last 700. At the first commit, 60717 and 60859 fail too. The other three pass there, which may be only a different storm, so a regression is not ruled out.
At `45456012`, 60100 and 60717 pass, and the other four are expected failures of `make drills`.

With the narrower rules, at `4b13963b`, these all passed: 0 to 199 with `--carry some`, 70000 to 70059, and 71000 to 71149 with `--lose-data --carry some`.

Seeds 61000 to 61099 then passed both ways at `45456012`, with nothing carried.
