# A failover writes its losses into the journal

## Problem

After a failover, the old site has rows that the new one lacks, and they may still be on the wire. They must not appear
at the new site later, must be saved before they are undone at the old one, and must stop a resend from taking effect
twice. The old site must be promotable at every step of all that.

## Options

1. **Stop the subscription, snapshot what was applied, and have `rejoin` diff the sites.** Disabling a subscription is
   asynchronous, so the snapshot needs a second fence. `rejoin` becomes a procedure with steps that can be interrupted,
   and a failover back in the middle needs its own case for each.
2. **Keep tombstones that outran their rows in a second table**, which every read also checks, and merge it at a failover.
3. **Make rows append-only, and make "lost" a journal record.** A loss moves its revision aside in one transaction,
   whenever and wherever it turns up. A tombstone that is early is just a revision with a higher version.

We took the third. `rejoin` is then only permission to follow the journal again, and a promotion runs the same function
as the auditors, so "promotable at every step" needed no code. The price is one more round trip in a failover, since a
loss must be safe before any row is undone, and about 100 bytes of journal for each lost write. With four keys at risk,
writes opened 0.58 s after the order.

## What went wrong

- Applying tombstones early hid the very thing that the report must show: that a delete had not arrived and would have
  come back. An early tombstone now carries a flag until its row arrives.
- We first kept idempotency keys by a trigger on replicated rows. A write that is deleted and purged before it is copied
  would have left no key at the standby, and a resend would have brought the page back. Keys now come from the journal.
- A resend that is in flight at the failover is a loss with the *same* key as its committed first try. Forgetting keys
  by hash would have forgotten the first try's. They are forgotten by version.
- **A resend brought a deleted page back** (`drill random --hot --seed 7154` at `ca996fb`; 0.1.0 has the same rule). The resend
  of a lost write was compared with that request's *newest* loss, so that a write lost twice would not count as a change to itself.
  A put was acknowledged as 32-60614. Under a one-way cut, a delete (32-61021) and then a resend of the put reached the journal,
  but neither got an answer. The failover applied the delete and lost both tries. The next resend found nothing above the second
  try, and committed as 34-61686. Our first guess, a replay by `reconcile`, was wrong: no repair was running.
  A resend is now compared with the *oldest* loss, and the request's own losses are left out. The price is a needless 412 when the
  first try never committed and another write came before the second. The second is then still reported and repaired.
  The simulator could not have seen this: its judge dated a body from its latest resend, where the drills' judge dates it from
  the first version acknowledged. `tests/simulation/test_resends.py` has the script.
- A database that has gone backwards cannot prove that an intent never committed. Settling against it would have refused
  an acknowledged write. Such intents are taken as committed, and the auditors fetch them or report them lost.

## Findings own the debt

A dangling row would hold its store's watermark until repaired, and with it the journal, perhaps for good. Once the
report is written, the watermarks jump past the failover and the findings stand for what is missing.

## Applying a delete is not confirming it

`siteswitch drill random --hot --seed 7091` at `ca996fb` failed `writes_once`. The writer was cut off one way, so its intents reached both
other places and it heard nothing back. Two clients deleted one file, both with `If-Match` 8-17826, and both got 504. The failover
applied both, as it must, and remembered both idempotency keys. Both resends then got 204, as 8-18290 and 8-18420. No data was wrong, but
only one of two such writes may succeed. The same happened to an open delete beneath an acknowledged conditional put. The simulator's
seeds could not see it: they judged conditions by what databases committed, and neither delete ever committed. They now judge the answers too.

| Option | Why not, or why |
| --- | --- |
| Confirm the lower delete and refuse the other | The higher may have won and been acknowledged, with neither fate out of the site. Since the change in the next section it may still have committed, unanswered. |
| Acknowledge a conditional write only once the fates of earlier deletes are safe | Every resend would get a definite answer. It changes the write path, and a refused delete's row could still exist at the old site. Not built. |
| Confirm no delete that a failover had to guess | Every delete in flight would stay unknown, though most have no rival. |
| **Confirm none that has a rival** | Taken. It is *presumed*: applied as before, and unknown to a resend. |

A rival is a later put, a later delete that expected an older version, or, for a conditional delete, another delete since the version that
it expected. A put's intent does not say whether it had a condition, so every later put counts, except the resend of a known commit.
A database that has gone backwards
confirmed its open deletes in the same way, and now presumes them as it does puts.

Simulator seed 524218 at `ca996fb` showed a second way to the same answer. A delete's commit was 5 s on its way, and reached the old database
after the rejoin had applied its tombstone there. The database took it for a repeat, and called it committed despite the fence. Only a
commit's own tombstone now counts as a repeat.

Eight of the eleven cases in `tests/simulation/test_undecided_deletes.py` fail without these changes. The other three hold that a delete
with no rival is still confirmed.

## A restored database refused an acknowledged delete: seed 517255 at `ca996fb`

The delete 5-721 committed, and its web process died before it had told the scribe. A resend found the commit in the database and was
acknowledged. Then the shard was restored. The scribe settled the abandoned intent against it, found no row, and wrote `REFUSED`. So the
journal had the delete all along, and itself told every reader and auditor to ignore it. There were two faults.

**The scribe did not see that the shard had gone back.** It compared the site's rows mark with the published one. That is the lowest of
the shards, and the other shard, wiped earlier, held both at 0. It now also compares each shard's own mark with what readers require.

**No mark can prove that a database has not gone back.** A mark never passes an open intent, so a backup from just before the commit has
the same marks. A script with one shard and one restore brought a delete back, with or without a resend.

| Option | Verdict |
| --- | --- |
| Apply every abandoned delete, as a failover does | A web process's death would apply conditional deletes that had failed. |
| Apply it if the database's `life` has changed | The same at every restart, and a spare scribe does not know the earlier life. |
| Read the journal until the fate is safe, as an application's transaction does | Each delete would read every entry for a round trip. Not measured. |
| Ask the scribe to make the fate safe (`Confirm`), while waiting for the readers | Taken. |

If the scribe had already settled the intent, it no longer knows how, so the guard then checks that the tombstone is still in the
database. In the simulator, idle and at 80 ms, the median of 100 deletes went from 179 to 185 ms. A delete that is in flight when the scribe
dies now waits for the next one.

Puts do not wait, since it would double their time. [A pulse](pulse.md) covers them.

## One loss with two findings

A test of adopted tables failed once in CI: 10,254 of 10,502 rows were restored. Under load it failed in two tries of two, with 498 conflicts.
We first suspected that the repair had begun before the old site had set its rows aside. The numbers said otherwise: 248 and 498 are one and
two first steps of the rows lane, 250 each, less the transaction's two other rows.

The standby's lane had asked for those rows while their link was stalled. The failover declared them lost, and the rejoin set them aside.
Only then did the request get through. It found nothing, and the lane recorded the rows as `damage`. A repair takes one operation at a time,
so it saw a transaction of 500 rows, one of which had a later write waiting, and made them all conflicts. Without that later write it would have
replayed the 500 alone. For an ordinary key, the second finding made a needless conflict.

| Option | Verdict |
| --- | --- |
| Cancel the lanes' steps when the writer changes | A loss can also be declared with no change of writer. |
| Look at this site's losses again before recording | An old site that is still connected can apply the loss first. |
| Merge findings of one version in the repair | Two findings of one key with different versions would remain. |
| Look at both sites' losses before recording | Taken. A row is set aside and its loss stored in one transaction, so whoever misses the row sees the loss. |

The simulator's calls time out long before a failover and a rejoin are over, which is why no seed found it.
