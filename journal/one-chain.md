# The journal is one chain, and a handoff needs no election

## Problem

The journal must order intents, fence an old site without reaching it, and survive the loss of any one place. A planned
switch should pause writes for about 0.3 s at an 80 ms round trip, which leaves room for three crossings and a half.

## Options

1. **A segment for each epoch**, as in BookKeeper: seal it, decide its tail, and write an opening record that says which
   earlier records count. Every reader then has to understand void tails, and a watermark is a list of segments.
2. **One chain**, as in Raft: each entry names the one before it, and a new epoch builds on the highest chain among its
   promises. A watermark is one integer. Void entries are simply truncated.

We took the chain, with quorums of places rather than of nodes. Neither was built twice; the choice was on size.

Three things differ from Raft, each to remove code:

- **Keepers fill their own gaps** from their peers. The scribe sends each entry once, and has no per-follower state but
  a position. The same pull serves a slow keeper, a wiped one, and one that is cut off from the writer but not from
  the witness. A new scribe needs no copy of the log at all.
- **Entries carry the whole state** (writer, voters, watermarks; about 600 bytes, ten times a second). So there are no
  snapshots and no folding, and a promise's reply is enough to decide whether the elector may go on.
- **An abort and a spare's takeover are one operation**: win an election, and go on only if the newest state names your
  own site.

## The handoff

By election, the new site would need a round trip for promises and one for its opening before its first intent: the
count on paper is about 300 ms of pause plus the drain. Instead the number after each epoch is reserved. Keepers
promise only epochs at least two above their last, so nobody can be elected to it, and the old scribe gives it away
with its last entry. The heir sends its opening and its first intents back to back. On an idle lab neither site admits
writes for 47 ms, which is one crossing.

Epochs therefore go 1, 2, 3 in switches and skip a number in a failover. We first meant to give each site its own
parity; that breaks when an elector's view is one handoff old, and the "two above" rule does not.

## What went wrong

The ordinary paths held in review, in the model and in the simulator. Going on alone did not. The first version had six
holes, all found by writing the Spin model against the code:

- Doubt was worked out from the look before the election, not from the promises, which may come from other keepers.
- A keeper counted as "has heard from the writer" after one entry that left a gap.
- A scribe could take over with the two *other* places after writing alone, and reuse its own epoch.
- A forced takeover by the seeming writer could reuse an epoch that the other two had opened.
- An ordinary election could leap over an epoch opened on the operator's word, and void its writes unrecorded.
- Such an epoch could be won without the site's own keeper, and so be picked twice.

The wrong guess behind all of them was that "alone" is a small special case of voters. It is a second protocol, in which
quorums do not intersect, and all that can be done is to notice that one cannot know. `scribe/election.py` now asks one
question, `_doubt`, in both rounds.

## An old disk

A restarted keeper cannot tell its disk from last week's copy. Making every restart refill from both other places is
safe, but then a standby that has just taken over cannot survive a power cut while the old site is still dead. So each
keeper counts ticks on its disk, four a second, and its peers remember the highest. A restart that finds a higher tick
at a peer knows that it has forgotten something. What is left is a copy taken while the keeper was cut off from every
peer that now answers.

We took that for too unlikely to matter, and the simulator drew it once in 10,000 seeds (258317 at `aafb1aa`): an epoch was built
below two acknowledged writes. The site's database is a second disk that knows only of safe versions, so an election that counts
such a keeper now asks it, and waits for the silent site if the database is ahead. A standby's database trails a little, and
the two disks can be restored together, so the hole is narrower and not closed. Closing it means never restarting while a place
is away. A keeper whose file is a copy now [knows that by itself](bugs/keeper-and-database-go-back.md), which leaves only snapshots of the whole disk.
