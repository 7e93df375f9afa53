# A fair opponent: the customary runbook

**Problem.** The drills show that siteswitch keeps its promises, but not that a plain runbook would break them. The
comparison is in [runbook/](runbook/), and its figures are in [docs/comparison.md](comparison.md).

## Choices

| Question | Chosen | Why |
| --- | --- | --- |
| Overwrite bodies, or name them by revision? | By revision | Overwriting would serve wrong bytes, but a careful team avoids that with no journal. The runbook served none. |
| Remove rows, or mark them? | Mark them | It makes a later merge possible. Every undone delete is then one whose row never arrived. |
| What becomes of the old site's rows? | Both are scored | Replacing them, as the runbook does, left 778 and 775 keys lost. Merging the dump by revision left 0. |
| Use the drills' checker? | No, a small scorer for both | The checker needs epochs, versions and a report, which the runbook lacks. |

The alternatives in the first two rows were not run.

## What it showed

- A journal is not needed to recover the data, if the old disks return, rows carry comparable revisions and deletes are
  marks. Both sites shared one clock here, which favours that merge. What the journal buys is the time in between: the
  list of keys, and 0 deletes undone against 49 and 47.
- The runbook opens writes in under 0.1 s, against 1.3 to 2.1 s, and rejoins in a quarter of the time.
- In the runbook's planned switch with seed 2, one key read as outdated. The likely cause is a slow reader refilling the
  cache after an eviction. The record was not kept, so that is a guess, and the key should not be held against it.

## Earlier runs

A trial of the runbook, with seed 0, lost 896 keys without notice and undid 46 deletes. After the rejoin 791 keys were
still lost, and after the merge none.

The first run of siteswitch, with seed 1, scored **one key as lost in the end**. It had been reported. Otherwise it was
like the later runs: 852 keys lost at first, all reported, no delete undone, a pause of 0.33 s, writes open in 1.3 s and
a rejoin of 13.1 s.

The evidence points to the client. It took a failure to connect as a refusal, but aiohttp silently tries a PUT or a
DELETE again when a kept connection breaks. So writes in flight at the kill were recorded as refused: the record had 1
write of unknown outcome, where the report had 9 `maybe_lost` lines. Among those last versions was one delete, of
`P2682`, which the failover applied. A "refused" delete that takes effect scores as a lost key. The scorer did not print
the key then, so the match is inferred. The client now records any failure of a connection as unknown, and the script
prints each key that ends wrong, with its writes. The published runs of siteswitch came after that change, which does
not touch the runbook's side.
