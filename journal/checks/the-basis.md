# An independent check of the basis

A model that wrote none of the code tried to break [the basis](../basis.md) on real labs, at `449daf6`, `791cc3e` and `a39d51e`.
It found no lost write and no undone delete where the journal was complete. Two faults remain where a site goes on alone, and release 0.5.0 has both. One small fault is new.

## What was tried

Each lab had one shard, one web process at each site, a witness and no Cassandra. A script named the faults and commands. Between them, each of 40 pages and 40 files got its own random history of
puts, deletes, re-creations and resends, with and without conditions and idempotency keys. The script read every key after each step, and at the end compared its record with both sites, every report and the conflicts.

There were 19 sequences, in 21 runs, with 60,344 requests and choices.

| Sequences | What happened in them |
| --- | --- |
| 3 | The writer lost power during a rejoin. A `reconcile` or a give-up followed. |
| 1 | A failover lost choices of conflicts, the operator chose again, and a third failover struck the rejoin. |
| 2 | The writer's database was restored during a rejoin. In one, a frozen repair also woke after users had written its keys. |
| 3 | A restore or a failover struck during a give-up of missing files, or just after it. |
| 2 | A site was given up, and then took over again: once on its old disks, and once rebuilt. |
| 2 | A site went on alone, and repaired or chose before the other rejoined. |
| 6 | Release 0.5.0 left open findings, conflicts, or lost replays, rollbacks or choices, and the new code took over. In one, the database was then restored to before the migration. |

Another script raced a put against a delete with `If-Match` on 250 keys, across two failovers and three restores, and checked 2,000 requests.

## What held

Apart from the findings below:

- No refused write was served, and no acknowledged delete was undone. A lone site served missed deletes' keys until the rejoin, as `--accept-missed-deletes` warns.
- Each key ended at its newest acknowledged write, unless that was given up. Every other acknowledged put had been replaced knowingly, deleted, kept as a conflict or listed.
- No resend took effect twice, and none was still answered 504 once the repair had ended.
- `--keep stranded` was refused only after a delete.
- Every repair ended, some by `--give-up-on` where a restore, a wipe or a power cut had left no copy. Both sites then read alike, and `audit` was clean.
- No unanswered conditional delete removed an acknowledged put.

## What did not

**A replay crosses a delete or an edit that a void range hides.** Release 0.5.0 does the same.

1. A failover to west loses east's edits of two pages. East runs briefly, and hears of that, but does not rejoin.
2. West and the witness acknowledge a delete of one page and an edit of the other, and stop.
3. East goes on alone. A plain `reconcile` replays its own stranded edits, since its database knows of nothing above their bases.
4. West rejoins. Both sites serve the deleted page for good, and `audit` is clean. The newer edit is a conflict, and the older one is served.

Without the `reconcile`, the rejoin gets both pages right. With no witness, the edit's case needs only `--confirm-down`.

**A delete that is resent to a lone site removes a later re-creation.** West acknowledges a keyed delete and then a put. East goes on alone, and gives the delete's resend a new version.
After the rejoin the key answers 404, and the put is a conflict beneath a delete. Three keys of 80 ended so, and two on 0.5.0.

**A superseded edit becomes a second conflict.** A key has two stranded edits, and the later one's replay is lost in flight. If the key has changed, the replay becomes the conflict, and its source ends as `removed`.
Nothing then counts as having replaced the earlier edit. That showed for 4 keys in a run that caught 17 writes in flight. It loses nothing, and came with `_kept_as_a_copy`.

Two reports were right by the manual or nearly so, but could mislead.

- A key's older conflict hides the line of a newer write that was given up, so the runbook's `given-up.jsonl` lacks that write.
- A file was rolled back just as the database was restored, and then uploaded again. Its line says "a later write has replaced it", and names no rollback. This was seen once, and not tried on 0.5.0.

## What was not checked

- Adopted tables, several shards, Cassandra, spares, heavy load, and data from before 0.5.0.
- The script's final comparison crashed in three runs, by a fault of its own. Two were run again, and held. The restore during a give-up had only its checks along the way, and part of the final ones.
- Several blows missed the harness's writes in flight. Lost replays were caught in at least four runs, but a give-up's or a choice's writes only a few times in all.
- One case could not be set up: a stranded write's finding ends because the same contents were written again, and that second write is then lost and given up. From the code, the first write's resend may get 504 for good.
