# Each lost write has its own record

## Problem

Checks on real labs found seven ways in which the harness deleted the only copy of an acknowledged write (K1 to K7 in bugs/). They had two causes.
A stranded write was released whenever no open line stood for it, so anything that hid or erased a line destroyed data: a restore, an
upgrade, a void range. And one line stood for all of a key's writes, so closing it for one closed it for the others.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep one line for each key, and judge all of the key's losses when it is repaired | Two conflicts of one key under `damage` still need two lines, and a line's rank cannot go back to an older version. |
| File further writes under made-up operations, such as `damage/3-1042` | No schema change, but every count and page of a report would have to group them again. `damage/more` had shown how such lines get lost (K16). |
| A column for the end in `losses` | 0.3.0 and 0.4.0 build and unpack that table's rows by position. |
| Findings by key, operation and version; the line as a stored view; ends in a table of their own | Taken. Old processes go on reading the lines, and their calls reach our functions, which keep both in step. |

## The rules

- Only `Rows.release` drops a stranded write, and it records the end in the same transaction. The old function skips a loss that has none.
- An end comes from a settled finding of that very version, the other site's end, or the journal's word that a later write of its epoch arrived.
  It waits while any later write of the key is unsettled, since that may be its replay.
- A loss that has neither a finding nor an end is listed again. So a lost casebook costs a repair, not data.
- A key's lost writes are settled from the newest down. An older one is *replaced* only by one that was found, and that the same site made.

For the upgrade from 0.3.0 we first meant to forget a moved finding once every controller had said that it was new. Between the first and the last of them, new
controllers would have counted those lines twice. Marking the first shard's copy as moved needs no such knowledge, and costs a copy of what 0.3.0 stored.

## What went wrong

- We took the losses of one failover for one history. The simulator's new rule at once showed [a write dropped for a rival's](bugs/rival-write-taken-for-a-replacement.md).
- The first test of whether a site is gone used the controllers' cached pings. They are two seconds old, so a site that had just stopped seemed to answer. Everything is now asked afresh.
- Listing the other site's losses before each repair cost a round trip when there was nothing to repair. Only a rejoin, and the leading controller in the background, read those.
- Each question about a write first went through all of its key's findings, which is quadratic for a busy key. They are now indexed once.
- The longer check before a takeover let a controller take over its own operation, whose end was waiting to be saved (seed 15). A refused failover then ran. It now saves that end instead.

## The simulator

The rule `custody` judges each dropped stranded write, and each acknowledged put at the end, by what truly committed. Restores in the simulator used to leave
the findings alone, which is why it saw none of this. Twelve sequences now do what the checks did. We ran them on the code from before this work, one run each:

| Sequence | The rule broke |
| --- | --- |
| A restore between a failover and its rejoin | Both halves |
| A restore beneath a conflict | At the drop |
| A power cut above a lost write; a return on a backup from before the commit | At the end |
| The other eight | No |

The rule takes an operator's word as it is recorded, so it cannot see a write that was given up needlessly (K5, K6). Each sequence therefore has a test with assertions of its own, and all of those failed on that code.
