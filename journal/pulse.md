# A missing row proves a refusal only if the database has kept its pulse

[Store states](store-states.md) have replaced the pulse. This records why it was built, and what it could not do.

## Problem

A put is acknowledged as soon as its row has committed. Its fate reaches the journal about 50 ms later. If its process dies in
between, the scribe asks the database after 3 s, and takes a missing row for a refusal. A database that had gone backwards meanwhile
gave the same answer, so an acknowledged put was lost with no finding.

We had relied on the watermarks to show a database going back. But a watermark never passes an open intent, and it stands still while
the auditors are down. A backup from any moment of that standstill has the same marks. We knew from
[the same fault in deletes](losses.md#a-restored-database-refused-an-acknowledged-delete-seed-517255-at-ca996fb), and reproduced it in
the simulator and then on real PostgreSQL.

## What cannot be done

Take two runs. In one, everything stops just before the commit. In the other, everything stops just after the acknowledgement, and
the database comes back as it was just before the commit. Nothing that is left tells them apart. So a design must make the client wait
for a second record, or report every write that was in flight at a crash, or trust something about the database.

## Options

Only the last was built. The costs of the others are estimates from the write path's stage timings.

| Option | Cost | What it leaves |
| --- | --- | --- |
| Wait until the fate is safe, as a delete does | A second round trip on every put: 80 ms | Nothing |
| Wait until this site's keepers have synced the fate | About 10 ms on every put, whose p99 has none to spare. A put would also need those keepers. | A takeover that cannot reach them |
| Report `maybe_lost` whenever the database has restarted since the intent | About 200 false findings after each power cut at peak, and a 412 for some of their resends | Nothing |
| The same, only if PostgreSQL's timeline has changed | The same under Patroni, which starts a new timeline at each cold start | An old disk |
| **A pulse** | Ten small commits a second for each shard | A database that loses only what came after its last pulse |

The scribe raises a number in each shard, but only from the number that it last left there. It keeps that in the journal's state, so
that a spare knows it too. It takes the pulse again after the database has said that a row is missing, and before it believes that.
If the pulse is gone, the site's rows are distrusted, as when a watermark falls. The open intents are then presumed committed, and the
auditors fetch each from the other site or report it lost.

An asynchronous replica that takes over usually has the last pulse, and may still lack a commit. That is the likeliest way to meet this
fault, since one rack's power can take a primary and a web process together. So while a replica is attached and none is synchronous, the
pulse also records the timeline, and a new timeline counts as going back. That gives false `lost` findings for writes in flight at such
a takeover. `check` already calls that set-up unsafe.

We thought that this left only a crash in which synced writes of the last 0.1 to 0.3 s vanish. [It left more](#since-the-last-pulse).

## Details that mattered

- The database must not accept a new pulse after a failed one. If it did, a lost reply would wipe out the evidence. For the same reason
  the scribe begins again only once the distrust is safe in the journal.
- The numbers are dropped at a switch. Otherwise a site that was rebuilt as the standby would be distrusted in the middle of
  the next switch to it.
- The number was first the version of the journal's last entry. That stands still while the scribe is cut off, though admitted writes still
  commit, so a restore to that time went unseen. It now rises by at least one each time.
- The pulse was first a table. Release 0.2.0's `check` calls a table that only one site has a problem, and the manual's rolling restart
  waits for `check` after each node, so an upgrade stopped for good after the first auditor. The upgrade test showed it once it also
  started from 0.2.0. Sequences are not compared, and leave no dead rows.
- A first version of the test on real stores failed with the fix in place. It looked for the findings in `report --json`, which prints only totals.

The four cases in `tests/simulation/test_restored_rows.py`, and `tests/guard/test_restored_database.py`, fail when the pulse's answer is ignored.

## Until the next pulse

A restored database served guards until the scribe next reached it, up to 0.2 s. With its marks standing still, nothing told them. A seed with the detour
`restore_past_an_answer` showed the harm: the backup lacked a put and the delete after it, and a resend of the put committed 0.1 s after the database returned.
Clients that retry are waiting for just that moment.

| Option | Verdict |
| --- | --- |
| Demand the tombstone's mark for a key that was just deleted | It covers deletes only, and stops such writes while the auditors are down. |
| Send the journal's pulse with every read and commit | It changes the adapters' interface, the relays' calls and an application's `seal`. |
| **The shard reports marks of 0 in a new life, until a pulse succeeds** | Taken. Every caller already checks those, so only SQL changed. |

The price is that a writer's database that restarts, or fails over locally, answers up to 0.2 s later, and not until a scribe is in office. A scribe of 0.2.0 takes no
pulse, which [needed care](#the-opening-and-older-scribes).
The view costs about 6 µs more for each call (17 to 22, from 12 to 15; 20,000 reads in a loop, three times, on a busy machine).

## At a rejoin

A repair closes a `maybe_lost` write as "never committed" if the old site lacks it and has not gone backwards. That too was judged by the watermarks. A review suspected it,
and a script then had an acknowledged put closed so. A failover now keeps the old site's last pulses in the journal, and a repair checks them before it believes that site.
The finding stays open.

Seed 5000046 at `fa64732` failed back to the restored site before any repair, which then asked only whether the *other* site had gone back. It now asks of both,
and a site that takes over again takes its first pulse from its last. A restore of either site therefore leaves such findings open, since a finding does not say which site made the write.

The check of the old pulses stays with the repairs, and not with the auditors' check of their marks. Only a repair draws a conclusion from a row that the old site lacks, and
the auditors would make a durable write ten times a second to learn it.

## Since the last pulse

Held to `writes_once`, seed 2009898 at `aad5ae6` had a delete take effect twice. We first took it for the gap above, which was closed after that commit.
A trace of the pulses said otherwise. One answer was slow, and the scribe took no pulse for 3.6 s while guards committed three puts and a delete. The database then went
back to a backup from that time. It had the last pulse, and was believed. It served an older row, and the delete's resend removed the put that had followed it.
That put lay under a tombstone, so it got no finding. The window is therefore not 0.1 s, but as long as the scribe's calls stall.

| Option | Verdict |
| --- | --- |
| Admit no write while the pulse is late | It bounds the window and does not close it. A slow connection would stop the site. |
| Distrust the rows in every new life | Each restart would wait for the auditors and for the open intents, 3 s or more, and make the writes in flight findings. |
| Keep the commits since the last pulse in the scribe's memory | A rack's power takes the scribe too. |
| **In a new life, search the shard for the journal's commits above its mark** | Taken. If one is missing, the rows are distrusted as before. |

The pulse names the life that was searched, so a second restart in between is not passed. A new scribe does not know the life, and searches once. The heir of a switch
takes the lives from its drain. The search is as long as the auditors are behind. In the simulator, idle and at 80 ms, the time from a restart until the shard serves
went from 0.04 s to 0.16 s (medians of 20). It was not measured on a lab.

What is left is what [cannot be done](#what-cannot-be-done): a loss of nothing but commits since the last pulse whose fates had not reached the journal.

The simulator's databases kept their life through a power cut, so no seed had exercised an innocent restart. Now they do not, and a needless distrust fails the seed.

## Two more gaps, found by reading

Each was then shown by a script in `tests/simulation/test_restored_rows.py`.

**The idempotency keys come back by another lane.** Guards waited for the rows' mark to pass the distrust. But copied rows carry no keys: the lane for tombstones
takes those from the journal. With that lane held up, a resent put overwrote a later write. Writes now wait for both marks.

**A backup from when the site was the standby** has a closed fence, so it is believed with no pulse. If the auditors had been down since before the move, its marks were
current too, and the writer served older rows until the next pulse.

| Option | Verdict |
| --- | --- |
| Stamp the standby's life too | Its reads would depend on a scribe or an auditor after each restart. |
| Return the fence with every read | It changes the adapters' interface and the relays' calls. |
| **The new writer's scribe raises the rows' mark itself** | Taken. The drain or the promotion has just proved it. It is stored and published after the opening, outside the pause. |

That leaves a backup from between that and the first pulse, a fraction of a second, with the auditors down from then on. The next pulse still finds it.

It also left a site that fenced itself for a switch and then took the writes back, since no drain or promotion let its scribe raise the mark. In seed 7000349 at `521ecea`, with the
auditors killed, a backup from that pause served an older row 0.1 s before the search found it out. The search, which each new scribe makes, now raises the mark as far as it has read.
It leaves a mark that has fallen, since that may be the only sign of a restore.

## The opening, and older scribes

Two gaps had one cause. A shard asked for no pulse until it had had one, since its scribe might be of 0.2.0. So a backup from before the first pulse was believed.
And once it had had one it always asked, so a 0.2.0 scribe that followed a newer one left the site stopped after a restart.

The scribe now says whether it takes a pulse, each time that it opens the fence. If it does, opening stamps the life. If not, the stamp is cleared, twice a second,
so a late pulse from a deposed scribe does no lasting harm.

| How it says so | Verdict |
| --- | --- |
| Not at all: a new epoch clears the stamp | A new scribe would then open a restored database before it had searched it. |
| A third argument, or another function | Only the auditors upgrade the schema, so a scribe that was upgraded first could not open the fence. |
| **A setting, for that one transaction** | Taken. Either schema accepts it. |

A backup whose fence is still closed has no stamp, and may have the mark that the drain or the promotion raised. So the scribe raises the mark once more after the fence has opened,
if the auditors have not within a second. Opening the fence before the promotion raises the mark would not do, since the auditors may have raised it too.
What is left is a restore within that second or two. The loss of puts since the last pulse [stays](#what-cannot-be-done).

## A presumed write is maybe lost

A write that was open when its database went back is presumed committed, and was reported `lost` if no site had it. In seed 2009898, five such lines named writes that had never committed.
They now say `maybe_lost`. A repair must not close them as it does those of a failover, since the site that could have told has forgotten. So their `Loss` stays `certain`, and
the repair tells them by their `origin`.
