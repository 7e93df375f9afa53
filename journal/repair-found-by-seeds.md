# Why repairs did not always finish

About one seed in 1,500 broke `progress`: deleted bytes stayed, a body stayed missing, or a finding stayed open. Sixteen such seeds were
on record, at `d1f43e8` and `cc9e027`.

Reading the logs was slow. What worked was to follow one version: after every store call, print where that version is (row, stranded,
loss, removal queue, body), which marks have passed it, and who made the call. Each seed then took twenty lines. Every fix has a script in
`tests/simulation/`, filed by subject, and each script was seen to fail on the code before.

| Seeds | Cause | Now |
| --- | --- | --- |
| 102731, 103066, 112094 | A lane was rewound, copied a body whose revision had been collected, and died before it tidied up. | It asks the rows before it copies, not after. |
| 110650, 113494 | A switch's copy landed after the only sweep of a superseded file. | Superseded files are swept again, like deleted ones. |
| 101608 | The rows were restored between a lane's work and its `advance`. | A mark moves only in the life of the database in which the work began. |
| 128582 | A promotion woke after its successor had opened writes, read on, and moved the marks past an open intent. | It moves them to its own last entry. |
| 108717, 118776, 125099, 129641 | A finding became a conflict without a check that the key's head had its body. | Conflicts pass the same check as every other ending. |
| 109131, 128762 | Giving up on a site ended the findings that were the only record of what it lacked. | That site checks all its bodies if it returns. |
| 103383 | Both sites lost a file's row. A page that listed it was in no finding. | `audit` finds such pages. |
| None; found by reading | `conflicts resolve --keep stranded` wrote a page that still listed a file's given-up version. | It lists files as they are now. |
| 346779, 349757 at `e26b701` | A give-up ended a file's finding, and died before it wrote again the page that lists the file. | Any `reconcile` does that. |
| 353983 at `e26b701` | A site that had been given up on came back with an older finding, whose write had been released. | It is given up with the later one. |
| 718766 at `de3cab6` | Two failovers each reported one write. The second finding was replayed and its write released while the first was away with its site. | It ends as the other finding of that version did. |
| 830186 at `de3cab6` | A keeper's old disk had an intent without its fate, which the auditor had already used to note the write's request. The failover took the write for a resend of itself, and refused it. | A request vouches only for other versions, so the write is `maybe_lost`. |
| 2016324 at `9625a48` | A failover declared a write lost, and was voided. The winning site had kept that write, and collected it as replaced while the other was rejoining. The other's finding then had no body to replay. | Neither site collects while one rejoins. |
| 113960, 128727 | `rejoin` called every voided intent `lost`, and then waited for rows that had never committed. | It says `maybe_lost` where that is all that is known. |

101608 and 128582 showed only as stray bytes, but the same steps can carry the `tombstones` mark past a delete that was not applied.
830186 showed as a false alarm about the write beneath, but was an omission: an acknowledged write was in no report, even after the rejoin.
The replay of a stranded write is remembered under its origin, so the same holds for that. The price is a false alarm when two repairs race a failover.

One more was found by reading. A write that is only presumed committed carries a stand-in origin, and a replay took its idempotency key from the
origin. So of two such lost writes, the second was called `restored` and never written. The key now comes from the write's own version.

## Bytes that land after their sweep

Two earlier fixes tidied up after the copy. That cannot work: the copier may die, and its request may outlive it.

1. **List a deleted key's objects**, so that the removal needs no bookkeeping. The S3 library lists by folder or from an offset, 1,000
   names at a time, and a key's versions share no folder.
2. **Keep superseded files asleep in the queue, and wake them at a delete.** It needs another index, and under a load with deletes most
   would be woken anyway.
3. **Sweep them again.** One line. It costs four more deletes for each superseded file, the first after a minute.

We took the third. Content needs none of it, since a late copy loses to the removal's timestamp.

## A mark that moves from where it was found

`advance(since, to)` was meant to notice a restore, but a backup can hold the very mark that the lane started from. The window is not
short: a mark waits at an open intent while the lane applies everything behind it. A token written before the work fails the same way,
since a backup can hold that too. So the proof has to be something that no backup holds: the server's start time and the file of the
`marks` table. The price is that a restart of the database makes a full copy begin again.

A cache node had the same hole, found by analogy and then shown by a script that served a deleted key. Its mark is now tied to the server's
`run_id`. A body store has no such thing to ask, so a restore of one to within a second of its beacon is still left to `audit`.

## Findings own the debt

After a report, the body marks jump and the findings stand for what is missing. Six seeds ended a finding without paying. We looked at
not jumping, which holds the writer's own marks, `status` and `audit` for a whole outage, and at a table of debts beside the marks, which a
switch would then have to drain too. Instead there is one gate: a finding leaves `open` only once its key is whole at each site that answers.
If it is another site's finding and that site is given up on, the journal first records that its body stores must be checked in full. That
takes two failovers and a give-up, so the full check is rare.

## False alarms

Random drill 2027 reported a key as `lost` that was not. Its record was not kept, so the cause is inferred, not replayed. The simulator got a
rule, `true_report`: a line that blames the rows alone must name a write that is absent, that committed if it says `lost`, and that its own
site had not replaced. Three of the first 250 seeds broke it, and reading found a second cause.

- With an unreported loss under a newer write, the line named the newer write, which had arrived, as `maybe_lost`. It now names the loss.
- A loss is moot if a later write of its epoch arrived. It gets no line, but it was kept for as long as its key had a conflict, and a later
  failover judged it against a head of another epoch and called it `lost`. Drills share a lab, so one drill could report another's write.
  That fits 2027. Losses are now released one by one, and judged against the key's history.
- A write was called `lost` though a conditional delete had removed that very version: a `<` that should have been `<=`.
- The newest write could not vouch for a loss, being conditional or of a later epoch, though one in between could. The report keeps those too.
- Judging by the history was not enough: one seed in 500 failed back before the release, after a delete had removed the history. So the report now puts its
  verdict in the journal, as a second, `moot` copy of the loss, which each site releases as it reads it. Keeping every loss of a key for
  this also closed an omission: a moot loss could hide an earlier one whose only report had been lost.

Seed 504278 at `ca996fb` was the last. A site that is copied in full took over the other's losses, but not which were released,
and the journal that held their `moot` copies was gone. The writer releases them there once both sites are verified, and a failover before
then reported a moot loss as `lost`. Copying every release would be wrong: a release drops the stranded write, and the returning site may hold its
only copy, under a finding that the writer has not seen. So the copy releases only what the source has released and neither site has a finding for.
