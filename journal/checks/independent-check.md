# The independent check

The lab's judge and the simulator were written beside the harness, so they may share its blind spots. This check was written from the
brief, the interface and the manual, before any source was read. It uses only Lorewiki's HTTP, the `siteswitch` command, the guard's
documented calls and Django settings, the controllers' API, and the stores and process ids that `lab info` gives. Give it a fresh lab.

```sh
journal/independent-check/on_a_lab.sh out "" --rough --seed 1 --minutes 10    # starts a lab, then run.py and check.py
journal/independent-check/on_a_lab.sh out2 "--size ha --shards 2 --cells" --rough --no-tables    # tables need one shard
python journal/independent-check/doctor.py out/record.jsonl out2/record.jsonl    # shows that the checker can fail
```

## What is promised

| Rule | An offence is |
| --- | --- |
| `one_writer` | Two sites acknowledge in one epoch. A write sent after a later epoch was known is acknowledged or read in an earlier one. |
| `refused_is_never_seen` | A write that got only 307, 4xx or 503 is read. |
| `switch_loses_nothing` | After a switch, the writer shows less than anyone had been told or shown, or lacks a body. |
| `switch_pause` | With only stores trailing, writes pause for longer than `--max-pause-s`, or the outcome names the wrong site. |
| `report_omits_nothing` | After a failover, the writer shows less or says "missing", and the report as first read has no line at that version or above. No line excuses losing what both sites had shown. |
| `report_in_time` | A report takes over 5 minutes, is not verified a minute after its site lost files, or is incomplete without `--confirm-down` or an unfinished `adopt`. |
| `deletes_last` | A read at either site that began after a delete was acknowledged returns an older body, under any version. |
| `no_wrong_data` | A body is not, byte for byte, one that was sent to that key. A version names two writes. A site denies a key that both sites had, even one that is reported lost. |
| `page_needs_its_file` | A page is served between two reads that find its file missing. |
| `writer_reads_its_writes` | With no move, the writer shows less than it had acknowledged, or gives a later write a lower version. |
| `conditions_hold` | `If-Match` or `If-None-Match` succeeds over another write. |
| `at_most_once` | A write takes a second version, though its first was in no report. |
| `old_disk_hides_nothing` | After its database goes back, the writer ever shows less than it had acknowledged, and `report --operation damage` has no line at that version or above. |
| `bodies_return` | A third of one bucket's files are removed, and a current one is still away 2 minutes later, with no command given. |
| `transactions_whole` | Either site's tables are not what the transactions present in them imply. A failover keeps a transaction above one that it lost. Of two lost ones that share a row, only one is replayed. |
| `transactions_kept` | The writer lacks a transaction that was acknowledged or read, and no report lists it. A complete report lists an acknowledged one. Either site lacks one that both had. |
| `numbers_once` | A sequence gives one number to two acknowledged transactions. |
| `findings_are_true` | One loss is in a failover's report and in `damage`. `damage` has a line though no such disk was lost, and no database restarted under that write. A `lost` write was refused, or the new writer serves it. |
| `conflicts_have_rivals` | Nothing can have been written above a conflict, or for a transaction, above any row of its group. |
| `conflicts_settle` | After `conflicts resolve` the key is not what was chosen, as `conflicts show` gave it. `--keep stranded` brings back a deleted key, or is refused with no delete or constraint. The standby does not follow a settled row. |
| `buckets_adopt` | The writer denies a file of the old bucket that nobody deleted. After `adopt --remove`, that bucket is not what the sites served. |
| `django_files` | A save takes a name that is taken, even by a lost file. `open` gives other bytes, or the writer denies a file that was neither deleted nor given up. |
| `django_cache` | An entry from before a move is served after it. |
| `columns_kept` | A receipt's added column loses the value that its commit returned. A switch goes to a site that cannot take the rows. |
| `gauges` | `status` counts fewer files than the standby's own stores lack afterwards. A complete `lagging` omits one, or lists one that they had before. |
| `no_false_alarms` | A version is `stale` or `dangling`, though the new writer served it at its last read before the failover, and lost no disk. |
| `abort` | A switch that waits for a stalled store is not aborted within 10 s, or one goes ahead that `abort` says it ended. |
| `stores_verified` | It is true, and a current file that was removed from the new site is neither back nor in a report. A line is added after it was true. |
| `readiness` | `status`, `check` or `/readable` is content 10 s after a whole store, a shard, the scribes or the web processes have stopped, or a switch to that site is not refused. A site is not ready 2 minutes after all is mended. `ready` and `problems` disagree. The standby's `/writable` answers 200. |
| `shards_go_on` | While one shard is dead or frozen, another cell's `/readable` fails, or no put or no delete is acknowledged. |
| `repair` | A lost write ends neither restored, as a listed conflict nor given up. A replay passes over a write that lasted. A key is given up on nobody's word. A transaction's line says otherwise than the tables. |
| `recovers` | With the faults over, the runbook does not bring every web process of both sites to the same answer for every key and row within 5 minutes. A last `audit` finds more than the strays that the manual allows, or a last `adopt` mends a row. |
| `interface` | A status, header or exit code is not the documented one, or `counts` does not count the lines. `--dry-run` or a wrong `--expect-epoch` moves the writer. |

The rules on one writer, refusals, omissions, deletes and wrong data also hold for adopted rows and for the old bucket's files. A commit that goes round the guard breaks `one_writer`.

## Method

The load is open-loop: pages and files, conditions, deletes, and resends up to 75 s later, at both sites. Over half of the writes go to
keys that are written once, or that rest during a failover until they are read back, so that no later write hides a loss.

A web process holds each form of a page apart, and has a short way for plain requests. So a read asks at random for JSON, for HTML, with a query, or with `If-None-Match`.
A 304 counts as a read of the client's own copy, so every rule judges it. Each delete, and each key in a comparison, is read at every process. Before that, a comparison
asked one process at random and tried again until the sites agreed, so a process that held an old page for good would have passed.

A small bank runs at each site on three adopted tables, with 10 transactions a second and now and then one of up to 1,500 rows. Each adds a receipt that
nothing changes, and may move money and add, edit or delete notes. So one `SELECT` says which transactions are present, and what every other row must be.
That is stricter than a constant sum, which a transfer that is lost or applied twice would keep.
Four in ten transactions go through a Django site, each with a savepoint that it rolls back. That site also caches its reads, and saves, opens and deletes files.

Every run begins by adopting a bucket of 1,500 files while they are read, replaced and deleted. `adopt` is killed twice, amid faults and moves.
The bucket is then emptied, and in most runs let go and adopted again. About once a second, a file is written and a controller is at once asked for `status` or `lagging`.

With `--rough`, sizes are log-normal, more pages list a file, and rows, content and blobs each lag by 0.5 to 3 s through most episodes and their repairs.

Episodes come in a seeded order, or in that of `--only`. They kill, freeze, wipe, restore and fill nodes, cut links one way or both, skew clocks, and stall
stores, around switches, failovers, going alone and rejoins. Three switches or failovers in ten have their command killed. After each
episode the runbook is followed, writes stop, and every key that was touched is read at both sites.

| Episode | What it adds |
| --- | --- |
| `writer_goes_back` | With the writer's auditors down, its database, web processes and often its scribe die together. The database returns on a disk a few seconds old. |
| `files_vanish`, `body_store_lost` | Files are removed from a bucket, all of a body store's nodes are restored, or they are wiped in quick turn. No `audit` is run. |
| `files_vanish_with_the_writer` | The standby loses a third of its files just before a failover to it. |
| `readiness` | One of the standby's stores or roles stops for over 10 s, and then both databases of one shard at either site. |
| `readers_fail` | A web process is killed, frozen, cut off, or two of those in turn. Only a kill may free a delete from its lease. |
| `old_database_takes_over` | One shard of the standby is restored to a few seconds back, just as the writer is lost. |
| `harassed_repair` | 3,000 more keys are at risk. Auditors and controllers are killed and frozen during `failover`, `rejoin` and `reconcile`. |
| `harassed_give_up` | The same, and the old site is wiped and given up on. |
| `backlog` | The standby's auditors work off 3,000 keys while they and a store fail, and it takes over part of the way. |
| `stalled_across`, `frozen_across` | A store's link is stalled, or an auditor and another node are frozen, from before a failover until into the rejoin or past it. |
| `late_copy` | The new site's auditors ask for rows across a stall and a cut, and are frozen for a few seconds as the link returns. |
| `frozen_repair` | A repair's controller freezes, and wakes after a failover back. |
| `standby_catches_up` | Rows reach the standby while its evictions are held, and pages are read there between reads of their files. |
| `schema_change` | A column is added, renamed and dropped, each at one site and then the other, with a move in between and often a stall. |
| `gauges`, `abort` | With no other writes, one key decides what `status` must say. A switch is aborted in good time, and just as its store catches up. |
| `writers_rows_wiped` | The writer's database is emptied under the running bank. The tables are created again, and adopted. |

`doctor.py` falsifies a passing record in 64 ways, at least one for each rule. It takes several records, since no one has something for each. Over four records, from `f72d680` to `a80135c`, 58 are caught.
The other 6 had nothing to forge there: an old disk at the writer, a switch with a backlog, a bucket handed back, a new column, a row's conflict and `abort`.
Four forgeries were missed at first, and each was the forgery's fault: it chose a record's part that the rule excuses or does not reach.
No record has a lost acknowledged transaction any more, so the forgeries that need one now add its lines.

It cannot see a lost write that was overwritten before anyone read it, or bytes that stay in a store unserved. It tells a false `stale` or
`dangling` only of a key that was read, and never for the content store. A delete that got no answer excuses "not found" for writes sent up to 60 s after it. It holds `status` and `lagging` only to files' rows and bodies.
It leaves out Django's `migrate`, changes of a column's type, a failover while `adopt` copies tables, hooks and tokens.

## What it found

**A fenced site that went on alone had a rival.** Fail over from east to west, stop west and the witness, and truthfully tell east to go
on alone. Then start the other two where they cannot reach east. They reopened by themselves, since an election waited only for sites
that were members. Both sites took writes, and east served what west had deleted. At `a04d884`, on the `ha` lab, that broke eight rules,
`one_writer` 1,567 times and `deletes_last` 441 times. `1481d39` fixed it, and the episode `alone_while_fenced` repeats it.

The model had shown it. Its variant `FENCED_STANDBY` had the same election rule as one that was required to fail, and passed because its
assertion was weaker. Reading that change gave the script; no random episode had.

**A rejoining site said "not found" of a page that both sites had held.** This was two reads at `83c132c`, after the standby's rows had been
restored just before a failover. The key was reported lost, and was restored 6 s later. The rule was relaxed for such keys until
release 0.3.0. The simulator reproduced it: the old site had collected the revision beneath its lost writes, and
the writer served that revision meanwhile. [The rejoin now hands it back](../going-alone.md#a-site-that-was-given-up-on).

**A writer served an older version after its database went back.** At `ac65095`, a put was acknowledged 0.3 s before the database, the scribe and
the web processes were killed, so its fate was untold. The auditors restarted first and caught up to the fates that they knew. For 0.6 s after the new
scribe had noticed the old disk, the site answered four reads with the version before, which the standby had replaced. A first draft of the rule excused reads until
the repair, and would have missed it. We dropped the excuse on seeing that the site normally answers 503 then. The simulator found the same gap that hour,
and a restored database now serves nothing until a pulse succeeds. It did not recur in 14 more old disks on the `small` lab, though few had that very order.

**A rejoin gives up early if the old site's only controller dies.** It ended `needs_attention` with 1,697 of 3,263 findings open, and a `reconcile`
repaired them. No promise broke, and a repair now waits for that controller.

**Two rejoins on the `ha` lab took over 5 minutes, which breaks `recovers`.** They ended `done` after about 321 s and 354 s, with no finding open. Each time
a site was catching up on files, and its three Garage nodes kept losing their quorum. Several labs shared one disk, on which tasks stalled 65 to 80% of the time.
A `small` lab took 280 s during the first. With the disk at about 10%, the whole of the first one's episode took 135 s. We did not separate the disk's share from the auditors'
own load on Garage. The check stops at such a failure, so the sites were not compared after either. At `2fc9425`, with the disk under 10% stalled, the slowest of 11 rejoins took 51 s.
That does not show that a saturated disk is borne.

**It could not have seen [one loss with two findings](../losses.md#one-loss-with-two-findings),** which a test found by chance. So it gained the bank, the rules on false
findings, and episodes that outlast a failover. At `25fda9b`, before that fix, 15 episodes of `stalled_across` and `frozen_across` did not repeat the fault. We guess that a request
which is already in a stalled link arrives before the rejoin does anything. `late_copy` first cuts the link and then freezes the asker, and gave 4 double findings in 9 episodes.
After the fix it gave none in 11. The same work found four more things.

**A writer that had lost its database served empty tables, and acknowledged commits that nothing protected.** The manual said to create the tables and run `adopt`.
From the moment that they existed, `expect_read` passed, over 1,200 commits were acknowledged at version `0-0`, and the sequence began again at 1. `adopt` then refused,
and advised `--overwrite-standby`, which would have deleted those commits. The product's test wiped only the standby. `73b0b33` fixed it.

**The standby served a page while it said that the page's file did not exist.** A rule that had held for millions of requests broke 4 times, 3 s after a stall of the rows ended.
We blamed rows that arrive out of order. In fact the file was there, and a cached "not found" had not yet been evicted. Holding the evictions then gave 46 in one episode.
`f64a21b` fixed it, and there was none in 29,026 tries.

**A transaction was replayed though the one that it rested on became a conflict.** The first added a row and the second deleted it, so that row had nothing to replay
and joined no group. A voucher could have been redeemed that was never issued. `fceb47d` fixed it.

**A standby that is catching up shows half of a transfer.** The manual had said that only of deletes. It [now says it of all rows](../../docs/adoption.md#what-changes-for-the-tables), and the check counts such reads.

**A writer whose database had gone back took no writes for 70 s, until a failover.** The bank's transactions kept their rows locked while their commits waited to be refused,
and the auditors needed those locks to put the missing rows back. It was one in five such episodes. Since `1519515` a guard refuses at once, and seven more all recovered.

**`reconcile --give-up-on` called files that it had removed "deleted since".** At `2fc9425` on `ha`, auditors and a controller were killed and frozen while it ran.
Of 952 files that it removed, 148 ended `removed` rather than `given_up`, though no client had deleted them. Nothing more was lost, but the list of what was given up omits them.
That broke `repair` and `page_needs_its_file`. We guess that a page of the repair was done twice, and took its own tombstones for users'. `2b9787a` has a fix, and
three such episodes held on it. That says little: one on the code before it held too.

**One `status` printed its answer and then died of SIGSEGV.** It was on `ha`, in libc, and seemingly not on the main thread. It was one in about 2,600 commands, 1,200 of them a try to repeat it on `small`.
`fdc510b` has a fix. The fault is too rare for the 280 commands since to confirm it, and `ha` was not run again.

Two small things broke a rule at `1519515`, and the rules stand. A `failover` to the site that already writes answers `done` with the last failover's report, even if that was
incomplete. And a conflict was still listed after its old site's database and the other's blobs had been wiped; `show` and `--keep stranded` said that neither site held it.
Both are fixed. The repeated failover now ends as the first did. The conflict was not gone at all: one site had its row and the other its body, and the lookup wanted
both from one. That lookup also took the newest stranded write at or below the finding, so with the right one missing it kept an older conflict's bytes and said `done`.
It now goes by the version in the finding's note. A conflict that really is gone stays listed, since closing it unasked would hide a loss, and the refusal says how to close it.

Buckets, Django, schema changes, `status`, `lagging` and `abort` were added last. That found these.

- **Half of a transaction was replayed, for good.** A column had been dropped at the standby before a failover to it. The transaction was rightly made a conflict, but
  one row's ending was held back, since an older revision of it did not fit the table. The next pass saw that row alone, and replayed it: money was made, and both
  sites agreed. It came once in about 15 failovers during a schema change. `1182c1f` fixed it, and the same seed then held, though its timing differs in each run.
- **Lost rows with a column that both sites had since dropped stayed open,** and `rejoin` advised giving them up. `e87e2e1` fixed it, but for one case. If a key also has an older
  revision that does not fit, `adopt` asks for `reconcile`, which asks for the column back. No data is at risk, and the manual now says so.
- **`status` counted too few keys just after a write,** 37 times in one run at `be96a6c`. That fault was already known, and `20d9a0f` fixed it.
- **While a site wrote alone, the other two vouched for figures without its writes.** `lagging` called its list complete. `8fe30f5` fixed it.
- **An old file that both sites had fetched became a conflict with itself.** It now ends as restored.
- **`adopt` needs the old bucket for as long as the configuration names it,** even to refill a rebuilt site's tables. The manual now says to keep it.

Two more showed at `8fe30f5`, and are not fixed. Neither loses data, and the rules stand.

- **A read can turn a lost write into a conflict, during a bucket's first copy.** A file's replacement was lost in a failover, and the new writer fetched the old file for a reader.
  `rejoin` took that for a later write, so the old bytes are served until someone settles the conflict.
- **`--keep stranded` is refused for a row whose column has since been renamed and dropped at both sites.** It names the column, but advises running the command again.

Eight rules were changed after they fired. Three follow the manual. A report is incomplete during a first copy. Only lost transactions that share a row fall together, not
`dangling` ones. And a conflict cannot be kept once both sites have lost its row, which happened to 7 after both were wiped in turn.
Five were the checker's mistakes. It heeded only the last delete of a Django file whose name was used twice. It tried to go round the guard on tables that were not yet adopted again. It took a replay in `lagging` for the version that it had probed. It took a fetched old file for its own conflict's
only rival. And it called a `stale` false because the standby had once served that version, though later reads there got the older one from the cache.

A second model read those eight changes, and found six of them looser than the manual requires. They were tightened after 0.3.0, so the runs up to `8fe30f5` could have missed these.

| Change | What it could hide | What it is now |
| --- | --- | --- |
| Incomplete during a first copy | A report that is wrongly incomplete during the second adoption, and its omissions | The excuse ends when `adopt` first says `done`. |
| A conflict that is gone | A stranded row that was dropped | Both sites lost their `rows` disks, after the write. |
| A Django name that is used again | Wrong bytes, a loss or a returning delete under that name | Each save is judged by itself. |
| No bypass while tables are adopted again | One that is accepted after a schema change | Only for tables that were created anew. |
| The old file as a rival | A false conflict of a write that got no answer | Only the old file's own bytes count. |
| The last read | A false `dangling` | Only for `stale`. |

The checker was wrong to want a last `audit` to find no deleted bytes after a blob store's old disk (5 files) or a wiped Cassandra (8 pages). The manual states both, and none was served.
It was wrong to expect `--keep stranded` to succeed on a key that had been deleted and then written anew: a delete is never undone.
It was wrong to want the body of a conflict back after it vanished: the manual promises that only of current bodies.
It was also wrong in wanting a report line for a page that was written after the failover and listed a dangling file. And at
first its operator never repeated `reconcile --give-up-on`, which had left a finding open at a site that wrote alone.

With cells and two shards, at `a41ade9`, one episode broke two rules. A shard of the standby was restored to 6 s back, the writer was cut off, and the standby took over.

- **A held page was served without its lost file,** 4 times, up to 7 s after the failover had reported both. The same process said "not found" of the file, and the other process 503 of the page.
  The file's cache entry had outlived its row and vouched for it as the page was loaded. The simulator then reproduced it, and `11bea74` fixed it.
- **26 findings stayed open through a rejoin and 41 repairs,** which advised giving up on a site that had lost nothing. We guessed at bodies that had been collected beneath the restored rows.
  In fact they were writes in flight at the cut: a restore at either site kept a `maybe_lost` line open, though only the site that made a write can have had it. `b745e54` fixed it.

Three more such episodes at `8dff48f`, before either fix, showed neither. So a later pass says little, and the simulator's scripts are the evidence for the fixes.

**`adopt` deleted adopted files at both sites, and said `done`.** Only the writer's database remembered that a bucket's copy had ended. After that database was wiped and refilled, `adopt` took what the operator had
since emptied from the old bucket for deletes by old code. The run at `e059838` showed only that `adopt` was stuck, since it refuses a bucket that is wholly empty. Reading why showed that one remaining object would lift
that refusal, and `--leftovers 5` then lost the files, with no finding. The fault came with `e3138a3`, after 0.3.0. Since `68cb8cf`, either site's database or blob store may remember.

Two more are not fixed. Neither lost data or gave a client a wrong answer, and the rules stand.

- **One file had two findings,** at `a80135c`. It was `dangling` in a failover's report. During the rejoin the new writer's auditor copied it, called it vanished, and listed it as `restored` in `damage` too, though no disk was lost.
- **The last audit called three files `resurrected`,** at `3e8f35c`, beside 87 orphans. The two that we traced have versions from the seconds in which the writer's database was wiped, when a put to each was refused.
  So we take them for the bodies of refused puts, which stayed in the bucket after their keys were deleted. None was served, and the audit removed them.

The runs at `bff09ca` added these. None is traced to its cause, and none is fixed.

- **A conflict with no rival.** A page was put and then deleted, and its put was resent and never answered, just before a second failover. The resend was kept as a conflict.
- **`adopt` could not get its lock.** A column had been dropped at the standby alone, and a failover to that site left 225 findings open until the tables agree. Five tries of `adopt` under load each ended
  on a lock timeout at the writer, as did its auditor's installing of the schema.
- **`reconcile` had not ended after 420 s,** on an `ha` lab at a load average of 130 to 150 on 8 cores, whose stores kept timing out. We judged a copy of that record while the run went on.
- **In that copy, three reads of one version had no write.** They were within a millisecond of each other, at about the moment of the copy, and a write is recorded only when it ends. So it was probably in flight. The
  record was not kept, and that is not confirmed.

It missed what the simulator's and the drills' far larger runs found in `83c132c`: rare races among resends, undecided deletes and
restored databases. A pass here shows that the promises hold in the common faults, not in all.

## What the lab's judge took over

The drills now apply these rules too. `tests/judge/` shows each firing on a planted violation.

| Rule here | In the judge |
| --- | --- |
| `gauges`, `readiness` | From the `status` that it already sampled. It needs no look into the stores: a put that was made during a stall, or that a failover then lost, cannot have arrived. |
| `abort` | With the drill `aborted-switches` |
| `conflicts_settle` | Every drill resolves up to four of its conflicts after its last reads, one with a wrong `--expect-version`. Those reads are kept from the other rules, which would take the chosen write for one that came back. |
| `transactions_kept`, `numbers_once`, `django_cache` | Before the example Django site. No line of a complete report excuses an acknowledged transaction. |
| `transactions_whole` | That site serves a page only as its two rows agree, so part of a transaction is a wrong body. |
| `buckets_adopt` | The files begin in the old bucket. They are taken as found, since a first read would copy them. |

These stay here alone: `django_files`, since Django's storage gives no versions; `columns_kept`; `lagging`; the bucket after `adopt --remove`; conflicts of rows; and transactions of more than two rows.

## Results

Each run offered 60 to 100 writes a second, with 80 ms between the places. The `83c132c` labs ran on virtual machines with 8 cores,
which were overloaded (load averages of 15 to 190), and the power cuts on seven with 2 cores.

| Commit | Lab | Requests | Episodes | Failover reports | Result |
| --- | --- | --- | --- | --- | --- |
| `83c132c` | `small` | 893,466 | 22 | 16 | Held, but for the two reads above |
| `83c132c` | `small`, mostly moves | 870,842 | 24 | 22 | Held |
| `83c132c` | `ha` | 742,448 | 17 | 9 | Held |
| `83c132c` | `--no-witness`, stopped early | 86,523 | 2 | 2 | Held |
| `83c132c` | Seven machines | 606,658 | 12 power cuts | 3 | Held |
| `e7640bd` | Seven machines, and `--no-witness`; both stopped early | 252,885 | 4 power cuts, and 7 | 7 | Held |
| `14878ce` | `small` | 358,286 | 15 | 16 | Held |
| `e258674` | `small` | 145,760 | 6 | 6 | Held |
| `4c7e013` | `small`, stopped early | 382,089 | 12 | 10 | Held |
| `4c7e013` | `ha` | 382,357 | 9 | 6 | **`recovers` broke once.** The rest held. |
| `5d47d3b` | `small` | 477,533 | 10 | 5 | Held, and all 17 rules were tested |
| `5d47d3b` | `ha` | 367,081 | 6 | 3 | **`recovers` broke once.** The rest held. |
| `5d47d3b` | `--no-witness` | 95,594 | 3 | 2 | Held |
| `166f128` | `ha`, only `alone`, `switches` and `backlog` | 260,802 | 4 | 3 | Held |
| `705eb8d` | `small` | 121,287 | 8 | 5 | Held; two rules were not tested |
| `a31bd1d` | `small`, in memory, with the bank from here on | 242,202 | 19 | 16 | **`page_needs_its_file` broke**, since fixed |
| `97cef27` | `small`, in memory | 494,963 | 19 | 13 | **`recovers` broke once**, since fixed. All 23 rules were tested. |
| `2fc9425` | `ha` | 619,153 | 18 | 11 | **The 148 files and the SIGSEGV.** The rest held; two rules were not tested. |
| `1519515` | `small` | 414,586 | 18 | 8 | **The two small things.** The rest held; two rules were not tested. |
| `1519515` | `--no-witness` | 98,177 | 5 | 3 | Held; two rules were not tested |
| `2b9787a` | `small`, in memory | 634,169 | 30 | 19 | Held, and all 23 rules were tested. `alone_while_fenced` and `harassed_repair` were not reached. |
| `000aadd` | `small`, in memory, only the bucket and `schema_change` | 173,891 | 3 | 8 | Held |
| `8fe30f5` | `small`, in memory, every kind of episode | 879,194 | 34 | 28 | Held, with the 7 conflicts above. All 30 rules were tested. |
| `8fe30f5` | `ha`, until the checker's own request to empty the bucket timed out | 66,850 | 1 | 1 | **`conflicts_have_rivals` broke once.** The rest held. |
| `8fe30f5` | `ha`, only the bucket and `schema_change` | 135,648 | 2 | 4 | **`conflicts_settle` broke 4 times.** The rest held. |
| `8fe30f5` | `ha`, in memory, `--no-tables`, ten kinds of episode | 148,441 | 11 | 7 | Held; nine rules were not tested |
| `2161855` | `small`, in memory, `--rough --no-tables` | 28,181 acknowledged writes | 9 | 3 | Held; eight rules were not tested |
| `2161855` | `small`, in memory, `--rough`, until the checker itself failed | 192,149 | 4 | 4 | Held; five rules were not tested. `files_vanish_with_the_writer` listed the bucket of the site that it had just frozen, and timed out. It now lists it first. |
| `994e3bc` | `small`, 2 cells, `--rough --no-tables`; starved, and stopped early | 185,849 | 3 | 2 | **`readiness` and `shards_go_on` broke twice each, and `recovers` once,** at load averages of up to 520, when Cassandra took over 8 minutes to start. The rest held; 12 rules were not tested. |
| `f72d680` | `ha`, 2 cells, `--rough --no-tables`; stopped in its last comparison | 242,770 | 6 | 4 | Held; 12 rules were not tested |
| `8dff48f` | `small`, 2 cells, `--rough --no-tables`; `readers_fail`, `readiness` and old databases | 239,679 | 6 | 3 | Held, the three rules above too; 11 rules were not tested |
| `a41ade9` | `small`, 2 cells, `--rough --no-tables`, on 8 cores | 646,561 | 9 | 5 | **`page_needs_its_file` broke 4 times, and `recovers` once.** Both have fixes. 13 rules were not tested. |
| `a41ade9` | `ha`, 2 cells, `--rough --no-tables`, on 8 cores at load averages of 50 to 70 | 600,320 | 5 | 2 | Held; 13 rules were not tested |
| `e059838` | `small`, `--rough`, on 8 cores | 297,727 | 2 | 1 | **`recovers` broke:** `adopt` was stuck. The rest held; 7 rules were not tested. |
| `8dff48f` | `small`, `--leftovers 5`, only the bucket and `writers_rows_wiped` | 91,395 | 3 | 1 | **Adopted files were deleted:** `buckets_adopt` broke 4,268 times, `no_wrong_data` 763 and `django_files` 21. |
| `3e8f35c` | `small`, 2 cells, `--rough --no-tables`, on 8 cores | 890,381 | 9 | 6 | **`recovers` broke 3 times:** the three strays above. The rest held; 12 rules were not tested. |
| `3e8f35c` | `ha`, 2 cells, `--rough --no-tables`, on 8 cores | 475,966 | 4 | 3 | Held; 12 rules were not tested |
| `a80135c` | `small`, 2 cells, `--rough --no-tables`, on 8 cores | 899,700 | 12 | 7 | Held; 12 rules were not tested |
| `a80135c` | `small`, `--rough`, on 8 cores | 842,567 | 8 | 2 | **`findings_are_true` broke once:** the false `damage` line above. The rest held; 5 rules were not tested. |
| `8666798` | `small`, `--leftovers 5`, only the bucket and `writers_rows_wiped` | 99,178 | 3 | 1 | No adopted file was lost, through two wiped databases. **The two open faults came again:** `findings_are_true` broke once, and `recovers` 5 times. The rest held; 6 rules were not tested. |
| `a292309` | `small`, `--leftovers 5`, only `writers_rows_wiped`, on 8 cores | | | | No adopted file was lost. **`recovers` broke five times,** for stray bodies. |
| `a80135c` | `ha`, 2 cells, `--rough --no-tables`, on 8 cores | | | | Held |
| `bff09ca` | `small`, 2 cells, `--rough --no-tables`, seed 2311, on 8 cores | 680,950 | 13 | 7 | **`recovers` broke once,** for a stray body, and **`conflicts_have_rivals` once.** The rest held. |
| `bff09ca` | `small`, `--rough`, seed 2313, on 8 cores | 507,238 | 3 | 5 | **`recovers` broke:** `adopt` was stuck. The rest held. |
| `bff09ca` | `ha`, 2 cells, `--rough --no-tables`, seed 2312, on 8 cores, cut short | 529,720 | 4 | 2 | **`interface` broke once, and `no_wrong_data` three times.** See below. |
| `bff09ca` | The same lab and seed, for 7 minutes on 32 cores that ran little else | 678,428 | 10 | 6 | Held; 10 rules were not tested |

The six from `4c7e013` to `166f128` shared a 32-core machine with other work, at load averages of 150 to 260. Their slowest report took 18 s. The one at `166f128` repeats the two kinds of episode in which
`recovers` broke, with fewer other labs on the disk, and its rejoins took 36 s at most. Neither earlier `ha` run reached a switch with only
stores trailing. The first `small` one was stopped 75 s into the refill of a wiped blob store, and that episode was not judged.

The four at `8fe30f5` shared the machine with other work, at load averages of up to 220. Their slowest report took 6.7 s, and a switch with only stores trailing paused for 1.2 s at most.

In five of the earlier runs with the bank, 54 of 12,215 reads of the tables saw part of a transaction. None of those was at a site that was known to be the writer.
`--keep stranded` is thinly tested: in a long run most keys have been deleted since, so it succeeded only 8 times before `2b9787a`, and for no page or file in the long run at `8fe30f5`.

At `83c132c` there were 375,915 acknowledged writes, of which 63,693 were deletes; 30 switches done and 12 aborted; 25 killed commands; and 62 cuts,
47 stalls, 24 kills, 17 freezes, 6 wipes, 5 old disks and 2 full ones. The longest pause of a switch with only stores trailing was 2.7 s, and
the slowest report took 4.9 s. A failover that is run again counts as another report.

The 12 power cuts dropped unsynced writes on the witness's keeper (2), one other machine (3), a whole site (4), both sites (1) and all
three places (2). For those, `run.py` is given `--config`, `--east` and `--west`, and only operates.

## The review of changed tests

The checker's author, who wrote no product code, read each change to an existing test or checker from `994e3bc` to `93fa72b`. So too those since 0.3.0 that nobody had read: the judge's, `promises.py`, the node drills,
`test_upgrade`, `no_fsync` and the search's assertion.

| Change | Verdict |
| --- | --- |
| `test_restored_database` took `lost` as well as `maybe_lost` | Weaker: it could pass without its case. Tightened in `ec0857f`. |
| `promises.py` dropped a rule for a `damage` line with no later restore | Tightened in `ec0857f` |
| `test_held` ran every script as if the cache were lost | Weaker: none took the usual way. Tightened in `c6fddbb`. |
| `test_held` stopped a store for its wipe, to avoid a failure | Weaker. The unseen wipe is now its own case, and the manual names the window. The window itself remains. |
| `no_fsync` also removes the check of an empty journal | As strict: with real syncs, that check does not come into its script. |
| `test_upgrade` dropped 0.1.0 and 0.2.0 | Stricter for 0.3.0. The manual now says to skip no release. |
| `test_moves` lets a steady round of 0.8 s be accepted after 4 s, not 2 | It follows a change of policy, which trades that wait for a shorter pause. |
| Keys that a large run does not read first are taken as loaded | As strict. It lacked a test that it can fire, and now has one. |
| `test_wagtail` stills its editors while it reads the library | Accepted: we take the 500 for Wagtail's own race between a delete and a thumbnail. We did not try it without the harness. |
| `bench scale` keeps its edits away from the files that it removes | Accepted, though narrower: the judge goes by a report's first reading, and such a page's line may come later. No run now judges that page. |
| The others | As strict, or stricter |
