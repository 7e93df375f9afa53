# A basis for every write

## The problem

The harness makes five kinds of write of its own: replays, rollbacks and removals, choices of a conflict, relinks and re-renders. An independent check struck while those were in flight, and found six bugs at `35bcc30`:
[a lost replay undid deletes](bugs/lost-replay-undid-deletes.md), [a doomed write replaced a lost edit](bugs/doomed-write-replaced-a-lost-edit.md), [a guessed removal deleted an upload](bugs/guessed-removal-deleted-an-upload.md),
[a loss forgot its idempotency key](bugs/loss-forgot-its-idempotency-key.md), [a lost rollback overwrote a whole file](bugs/lost-rollback-overwrote-a-whole-file.md), and [an overruled choice left a page down](bugs/overruled-choice-left-a-page-down.md).

The first four have one cause. A write's version served for two things: its name, and a claim about what its author had seen. For a client's write the two agree. For a copy they do not, and the condition that said so
lived only in the memory of the process that made it. Once that process died, the copy's high version let it pass for the newest write.

## The rule

A write's *basis* is the newest version of its key that its author saw. A client's is the version of its first try. The harness's is the head that it inspected. A replay inherits the basis of the write that it repeats.
The basis is stored with the request and the origin in the intent, the revision and the loss.

`crosses`, in sql/commits.sql, refuses a write if its key has a revision above the basis, or the loss of another write. It runs under the key's lock. An author may *waive* versions by name, and nothing else gets past it.

| Who asks | Basis | Waives |
| --- | --- | --- |
| A client's new write | None | |
| A resend of a lost write | Its oldest lost try | Nothing |
| A client's delete that names the head | That head | The losses on record as it begins |
| A resend of a write that was given up | The rollback | Nothing |
| A replay | That of the lost write | The losses that have a finding or an end, and copies of an adopted bucket's file |
| A rollback, removal, choice, relink or re-render | The head that was inspected | The losses on record as it begins |

A waived loss is never taken for replaced, since the write's basis lies below it. It keeps its finding, and becomes a conflict in its turn.

The same rule decides three more things.

- **The order of a repair.** A key's lost writes take turns by basis, not by version. So a lost copy waits for every write that its source never saw.
- **Which loss is replaced.** A later lost write replaces an earlier one only if its basis reaches it.
- **Which unanswered delete is applied.** A commit between its basis and its version proves that the database refused it, so a failover or a restore records it as refused.

## What else was considered

| Option | Why not |
| --- | --- |
| Give the stand-in its first version, in one line | It had been tried. It passed the first bug's script, and left the second and `--keep stranded`. |
| Let the database waive a loss once its `endings` row says that it never committed or was given up | That row is written only when the stranded write is released, which waits for both sites' watermarks. A replay beneath a loss that ended in the same pass would have been refused. |
| Make a conditional tombstone cover only up to its basis, by placing it there among the revisions | Heads, retirement, the lease holders and the cache all order by version. And the standby applies a tombstone before the row that would spare its key has arrived. One decision in the journal needs none of that. |
| After a restore, leave out every unanswered conditional delete | It needs no evidence. But a second delete may have been told "not found" on the strength of the first, which would then come back. The scribe reads the journal instead, and asks the other site if that has been collected. |
| Take a resend's basis from the oldest loss with its request, in the repair too | If the first try never committed and the second did, a write between them would have been replayed first. The basis that the database stored is used. |
| Replay a lost resend from its first try's stranded row | Not built. If the first try's finding has ended and no site has the resend, the resend stays listed until it is given up. |

A report still calls a loss moot by version alone. That needs no basis: the later write arrived, so it committed, and the database would have refused it had it crossed a loss that it did not waive. A waived loss was on record before, and is listed for that.

## Data of earlier releases

Migration 12 adds nullable columns, rewrites no row, and leaves every checksum as it was. It builds one index, on the two hours of remembered requests. An old loss has no basis, so `Lineage` takes its source's:
the origin for a replay, the conflict for a choice, and the head named by its request for a rollback. That is never too high. An old lost choice therefore becomes a conflict again. An old revision has no request,
so the database looks for it among the remembered ones as it records the loss.

## The exhaustive check

tests/simulation/repair_model.py runs the product's `protocol/repair.py` and the in-memory rows over every history of one key within a budget. It judges only by what users were told.

CI explores three writes, two disasters, three acts of repair and one lost body. That took 39 s on a busy machine.

With one old rule put back at a time, it gives these shortest histories.

| Old rule | History |
| --- | --- |
| The repair | put; delete; a restore loses the put; its replay is in flight at a failover; the next repair undoes the delete |
| The repair | the same with an edit, which the failover loses too; the edit ends as replaced |
| The guess | put; a failover loses its body; a removal begins; put; a failover loses that put, and applies the removal |
| The loss | put; delete; the put is set aside from its row; its resend undoes the delete |
| The repair | put; put; a failover loses the second body; put; its body is lost; rollback; a failover loses both; the rejoin replays the rollback over the whole second file |

It also found two holes in my first draft, which no script or seed had shown.

- A rollback could go back to the contents of an earlier lost rollback. Only what it had passed over itself was looked for, so it overwrote the file that the earlier one had given up. A relink would have done the same. A replay now answers for the whole chain of lost writes beneath it.
- A lost rollback was replayed without asking the other site, which had the body. It now waits for that site, or for `--give-up-on`.

Two of its own complaints were wrong, and its rules were changed. A removal may end a lost write that no site has, and a rollback may return to contents that an operator chose.
It leaves out void ranges, links, adopted tables, the release of stranded writes, and more than one unanswered write at a time. Its failover and restore are its own, not the product's.

## The simulator

No seed had found these bugs, for two reasons. None left a write of the harness unanswered while a user wrote its key. And no rule would have objected, since any later commit counted as replacing an earlier write.
A quarter of the seeds now end with `strike_a_repair`, and three rules are stricter: a replay counts at its first version, it crosses no later write, and a conditional delete that never committed removes no put that it did not expect.

Of seeds 0 to 199, 43 end that way, and 15 of those catch a write in flight; the storm's other faults spoil the rest. With the old rules, 7 of the 43 fail: three by a replay over later writes and deletes (88, 142, 172),
two by a dropped stranded write (14, 94), one by a guessed removal (126), and one by a needless finding (35), which was not traced. With the new rules, none failed.

## Cost

A keyed write's revision is 17 bytes longer, and its request has one more index entry. A conditional delete makes one more query. Neither was timed.
