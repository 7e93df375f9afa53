# Compared with the customary runbook

The customary runbook is: go read-only, wait, promote, reverse the sync. It keeps no journal. One drill was run against
it and against siteswitch, on the same stores and link, and scored by the same code from the clients' record.

```sh
python journal/runbook/compare.py customary NEW_FOLDER 1     # the last word is the seed
python journal/runbook/compare.py siteswitch OTHER_FOLDER 1
```

Each cell gives seed 1, then seed 2. The machine was a 32-core AMD EPYC shared with other work, at load averages of 22 to
135, so the times are rough. They date from about `23b2e7d`.

| Planned switch | Runbook | siteswitch |
| --- | --- | --- |
| Keys that show less than was acknowledged | 0, 1 (perhaps its cache; not traced) | 0, 0 |
| Deletes undone | 0, 0 | 0, 0 |
| Write pause | 0.55 s, 0.80 s | 0.25 s, 0.26 s |
| The whole procedure | 1.7 s, 2.4 s | 3.1 s, 2.8 s |

| Writer killed after a 10 s stall | Runbook | siteswitch |
| --- | --- | --- |
| Keys that show less than was acknowledged, once promoted | 883, 877 | 868, 839 |
| **Of those, lost without notice** | **883, 877** | **0, 0** |
| **Acknowledged deletes undone, once promoted** | **49, 47** | **0, 0** |
| Keys unavailable, once promoted | 19, 18, none reported | 3, 1, all reported |
| Answers with torn or another write's bytes | 0, 0 | 0, 0 |
| Outdated answers from the writer | 1,885, 1,872, no key reported | 1,347, 1,281, every key reported |
| Keys still lost after the old site rejoined | 778, 775 | 0, 0 |
| Deletes still undone after it rejoined | 42, 41 | 0, 0 |
| Keys lost for good, if the old site's rows are also merged back | 0, 0 | 0, 0 |
| From the order to the first acknowledged write | 0.08 s, 0.07 s | 2.1 s, 1.3 s |
| Rejoin | 4.3 s, 4.5 s | 18.0 s, 18.5 s |

Both lose the stalled writes at first. siteswitch names them while the old site is still dead, keeps the deletes, and
replays the rest. It also kept 106 and 100 stranded writes, whose keys had changed since, as conflicts. The runbook opens
writes and rejoins sooner. If someone also merges the old site's rows back, which is not a step of the runbook, it too
recovers everything, but only once the old disks are back.

## The drill

A small lab, with an 80 ms link, holds 3,400 pages of about 2 KB and 600 files of about 14 KB. Clients make 100 writes
and 100 reads a second, on uniformly drawn keys. One write in twenty is a delete.

1. Switch from east to west under load, and read every key.
2. Stall rows, content and blobs for 10 s, kill west, promote east, and read every key.
3. Write for 5 s more. Start west, rejoin it, wait 10 s, and read every key at both sites.

During the promotion and the rejoin, writes go to 100 spare keys, so that none hides a loss. Most outdated answers come
from reading every key, so their number does not predict a real site's.

## What the runbook was given

- PostgreSQL logical replication, Cassandra across both sites, and `rclone copy` with 1 s of rest between passes.
- Bodies named by revision and written before their row, so a missing file is an error and never an older file. Missing
  content is rendered again from the row.
- Deletes that only mark the row, so a copied file cannot bring a key back.
- A cache of pages with a 10 s lifetime, evicted on each write, and flushed on promotion and on rejoin.
- In a planned switch, a copy beforehand, and then a wait for writes in flight, for the rows and for a last copy.
- On rejoin, a dump of the old rows before they are replaced, and a copy of the files in both directions.
- No person, HTTP or process start in its times, and a read-only flag that takes effect at once. siteswitch's times
  include starting its command.

## Limits

The drill has no cut that leaves the old writer alive, so it does not test fencing. The runbook lists every file during
its pause and copies every row on rejoin, which is cheap only at this size. The
[journal](../journal/customary-runbook.md) says why the runbook was built this way.
