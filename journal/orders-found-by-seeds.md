# Orders that told untruths, and other seeds about moves

Each fix has a script in `tests/simulation/`, filed by subject, and each script was seen to fail on the source before it.

## "Nothing changed", after the writer had moved

Seeds 104039, 112801 and 119256 at `d1f43e8`, 127952 at `cc9e027`, and 228004 later. The system was wrong, not the checker.

In four, one id reached both controllers of a site. Each looked in the casebook, found nothing, since a record was first saved a quarter of a
second in, and ran its own checks. One refused and the other moved the writer. In 112801 the first copy lay in a frozen controller, and the
other site, cut off, refused the second copy because it could not pass it on.

The command had a rule for this: a refusal after a resend became `unknown`. It missed the commonest resend, the one to the next controller
inside a single `post`. The console and the API had no such rule.

| Option | Result |
| --- | --- |
| Mend the command's rule, and give it to the simulated operator | Not built. The seeds would pass, but both copies would still run, with their hooks, and `history` could keep the wrong one. |
| Make every refusal binding, by barring the id at the scribes | Not built. It cannot be done in 112801, where the refuser reaches nobody, and those are the refusals that matter. |
| Claim the id in the casebook first, and let the sender say which copy is the first | Chosen. |

The claim is an insert at revision 0, in place of the look that was there, so it adds no round trip. Only its holder acts, and other copies
get the holder's record. What remains is a controller that cannot reach the record. It cannot know of other copies, and only the sender can.
So it refuses a copy that is called the first, answers `unknown` to any other, and never shows that refusal to someone who watches the id.
Saying nothing is the safe choice: a client that sets an id and no `Siteswitch-Attempt` gets `unknown`.

A database that is restored forgets claims. The command covers that: a refusal after the order had once been accepted is `unknown`. Repairs run
at whichever site writes, so one id can be claimed at both if the writer moves between two copies. They are safe to repeat.

Reading the code for the same kind of fault found three more, which no seed had shown:

| Untruth | Cause | Now |
| --- | --- | --- |
| A switch was "aborted", and then happened | The old scribe was told not to hand over, restarted, and forgot. The frozen heir then woke. | A switch holds only for the epoch that it was checked in. The price is that a takeover at the old site aborts a long drain. |
| A failover could be "refused" by the second life of a scribe whose first life had sent the opening | The call that follows a move also began it. | Only the first call may begin it. |
| A failover "did not take effect", though it had, and had been failed back | It judged by who wrote at the end. | It is `unknown` if another move has come since its check. |

The first form of the second fix took any step named in the call to mean "begun". A released controller names one in its first call, so during
an upgrade it could not have failed over at all. It is now a field of its own.

## A pause of 2.0 s, with 1 s allowed

Seed 114900 at `d1f43e8`, and 212271 later, both with a round trip of 250 ms. There were two faults, and the smaller was the real one.

- The controller reported the time until it had itself seen the new epoch make records safe, some four round trips late. Writes were refused for
  1.03 s. The old scribe now measures the pause.
- Half of a short pause was kept for reopening the old site, whatever the link. The election takes two round trips. Now two and a half are kept.

Measured by asking the old scribe every 5 ms, with the heir frozen at the handoff, before the fix:

| Allowed | Refused for | Reported |
| --- | --- | --- |
| 0.9 s | 0.97 s | |
| 1 s | 1.02 s | |
| 1.3 s | 1.17 s | 0 |
| 2 s | 1.53 s | 0 |

The zeros were a third fault: an heir that froze before it had told of the fence made the pause vanish. The report is now within 0.05 s. A pause
under 4.5 round trips cannot hold both a handoff and its undoing, so such a switch aborts before it fences.

## A file missing after a planned switch: 56390 at `daea072`

A real loss. West had given up on east, was cut off, and east was failed over to. When the cut healed, west's auditor read the new epoch's entries
0.07 s before any keeper had told it of that epoch. By its old state east was abandoned, so it fetched from nobody, and moved its watermark past
the file. In the script, the same staleness also made it declare a healthy row lost.

An earlier bug had the same cause, and had been patched in the one place that showed it. Now the journal's client keeps the newest safe state that
it has read, so nobody can hold an entry that is newer than their state.

## A delete missing after a planned switch: 89726 at `daea072`

The checker was wrong. The delete had not committed when the switch refused it, at 24.2 s. West's keeper then got an old disk, and a forced
failover, which no longer saw the refusal, applied the delete at 29.8 s. Its web process, frozen all along, woke at 35.0 s and acknowledged it,
truthfully. The checker held the switch to a write that first took effect five seconds after it. The earlier note had blamed a frozen scribe.

## Rare paths

Counts could not show a path that was never reached. A list kept by hand would fall behind, and line coverage slows every seed, so the list is
read from the source: each log line and each ending of an operation. Repairs are counted by their notes.

| Seeds 0 to 199 | Before the detours | With them |
| --- | --- | --- |
| Declared paths never reached, the audit's aside | 23 of 128 | 10 of 126 |
| Seeds that rolled a file back | 2 | 7 |
| Seeds that wrote a page again without its lost file | 0 | 6 |

Two of the 23 were only ever passing states, and were taken off the list. Some of the rest need what the simulator lacks: hooks, and a renderer
that changes. The page's rewriting needs its row to arrive without the file's, which one shard's ordered stream never allows.

The first run with detours failed seed 16. The report listed a write as lost, though its own site had deleted it with `If-Match` on that very
version, and the delete was applied. The report took a conditional delete to replace only what lay below the version that it named.

## Fuzzing

Coverage-guided runs found nothing in 13 parsers. The configuration's was the weakest, at about 1,000 inputs a second, most of them spent on
comments. Two inputs written by hand did what it had not: a number of 5,000 digits, and 600 open brackets, each ended in a traceback. They are now
refused, and are among its examples. The runs do not see inside `msgspec` or `cmark`, so for edits and Markdown they were close to blind.

## An abort in the last round trip

The log of seed 2016324 at `9625a48`, read for another fault, had `abort` answer "is being aborted, before any fence" and the switch then finish. The heir
had last looked for a cancellation before it connected to the old scribe. It now looks again as it fences. No rule of the judge saw this: it checks an
operation's own outcome, not what one says of another.

## A promotion that was begun twice

Seed 9200157 at `be96a6c` kept ten transactions without an earlier one. About 2,800 fresh seeds had passed on that code or just before it. A promotion records
missing rows page by page, and only at its end cuts off the transactions above the first. Its scribe was killed in between. A step of the auditors that had begun before
the failover then moved the rows' watermark past both the losses and their followers, and the next scribe looked only above the watermark.

Asking how else a later try could have a higher watermark gave a second way, which no seed had found: a failover back to the old site, which has every row.

| Option | Verdict |
| --- | --- |
| Stop the auditors from moving the mark during a promotion | It needs a fence in each shard, and does nothing for the failover back. |
| Look from the report's window, which is already in the state | That is the lowest of all stores' marks, so it can take in an earlier failover's losses and undo good transactions. |
| Keep the first try's watermark in the state, and hand it to any failover that overtakes it | Chosen. No revision above it has been collected, since that waits for both sites' marks, and stops during a failover. |

## A loss that nobody had listed yet

In seed 9500771 at `7dc1f4b` a failover was blind, and the operator gave the old site up. That site's database then came back, and replication brought rows that the failover had never heard of.
They were rightly set aside. But stranded writes are released once no open finding needs them, and these had no finding: only a rejoin writes those. The old site was then copied in full, took the release to
mean that they had not mattered, and dropped its own. They are now kept until they have been listed. Listing them as they arrive would also do, but would reopen a repair that the operator had been told was over.

## Small pages

Seeds have too few keys to fill a page, so the code that turns one is hardly run. At `8ad8404` we set each of up to 18 page and batch sizes, in half of the seeds, to a handful.
We also struck a process in three of five failovers and repairs, and chose mostly seeds with transactions. Of 728, none gave a wrong answer.

Six missed a deadline, and all six had journal pages of three entries. We read four. In three a keeper was catching up at three entries a round trip. In the fourth, stranded writes
were being released two at a time, with a wait for both sites' watermarks before each pair. Neither says anything of the real sizes, so the seeds keep those.
