# A new site, or a new witness, under load

**The problem.** People want this tool because a data center is closing. Tried as a new user would, a third site was refused, and naming one in the standby's place stopped the writer.
The only way there was the disaster procedure: 17 s of downtime, and then 27 s with no standby, for under 10,000 pages.

## Changing a seat

| Option | Verdict |
| --- | --- |
| One entry swaps the two places. | A quorum of the old holders and one of the new have no place in common, so each elects a scribe. `ONE_ENTRY` in [the model](../model/seats.pml) fails, and so does `in_one_entry` in the simulator. |
| The same, but the old voters get the entry first, as when a witness is added. | That suits only growth to three. `OLD_VOTERS_FIRST` fails. |
| Four voters for a while, any two of them a quorum. | `ANY_TWO_PLACES` fails. |
| **Two entries. The first shares the seat, which then counts only when both places do.** | Chosen. No epoch opens, so no write or delete waits. |

A shared seat is a pair in `State.voters`, so `len(voters)` still counts seats, and only `quorum.py` and the courier had to learn of it.
On a small lab at 80 ms and 40 writes a second, on a busy machine, `place replace` took 2.3 s for a witness, and 5.1 and 8.0 s for a site. That includes the guest's trial, and the controllers' turning to their new peer.

The scribe hands the seat over only once both remaining sites have verified all that came before every reader knew of the sharing. We first waited only for the sharing's own entry, as the model does.
Forwarded puts then arrived: their bodies go from a guard straight to the standby, and a guard that had not heard could still send one to the site that was leaving.

## Who is the other site?

About 90 files speak of "the peer". We weighed three ways to keep them as they are.

| Option | Verdict |
| --- | --- |
| A third entry in `State.sites`, with the standing `guest` | About 35 loops over the sites would each need a rule. One that was missed would have a lost guest stop a rejoin, or the journal's collection. |
| Rewrite each state for the guest's processes | States arrive by tips, pages and grants. And a member's task that holds a state across a trade would still look up a name that is gone. |
| **`State.sites` holds the two members, and answers for any other name too.** The guest reads as `rejoining`, and a stranger as `fenced`. | Chosen. Loops see the members, and look-ups never fail. A process that is a moment out of date finds that its peer is no member, which only holds it back. |

Each process works with a *view* of the configuration that has two sites, in the order of their seats. So the parity of sequences and the index of a blind epoch go with the seat, though a new name may sort differently.
A guest's view has the writer as its peer, and so the code for a rejoining site fills it. Guards, scribes and relays swap the peer's connections in place. Auditors and controllers, which keep much about the peer, are made anew inside their processes.

Until the first `place add`, the file still says who the witness is, as it always has. Six simulator seeds gave the same fingerprint before and after, down to the count of the loop's steps.

## Filling

A guest gets no subscription, whose slot would hold the writer's log without bound. After the first trade of a site, the journal replicates everything for good.

- **The limit** is one account at one of the guest's auditors. Dividing it among the auditors would waste most of it, since one of them copies all of a cell's files. A transfer pays ahead for what it expects, and settles by the bytes that came, so text that compresses gets its share.
- **The bound.** The journal, its transactions' values and old revisions are kept back to the guest's marks, up to `retention.guest_records`. A guest that falls further behind lists its stores again.
- **Rows** above either member's mark come with the revisions beneath them. Going by the source's mark alone, a failover to a trailing standby left the guest with no row at all.
- **Adopted tables** are filled by the guest's auditors once the operator has created them, so that there are two whole copies at the trade. Running `adopt` afterwards would have left a gap.

[rate.py](new-site/rate.py) fills a guest with 3,684 files (2,500 MB, median 300 KB) across 80 ms and 1,000 Mbit/s. The rates are bytes on the link, and the target is 80% of the link's.
There are two runs on 32 cores: the first at a load average of about 90, and the second with nothing else running.

| Mbit/s | Busy machine | Quiet machine |
| --- | --- | --- |
| `--mbit 100` | 96 | 100 |
| `--mbit 400` | 401 | 392 |
| `--mbit 1000` | Not measured: that run's files compressed, so the script waited for bytes that never came. | 1,001 |
| The link | 1,000 | 1,000 |
| The disk, synced every 40 MiB | 6,036 | 17,104 |
| Uploading the same files through Lorewiki, 16 at once, with both sites' stores on that disk | 301 | 1,128 |

So the link is the limit, and the disk has 17 times as much. The last rate is of about 13 s, and the link's counter is read only so often, which is how it can pass 1,000.
The guest was ready after 1.001 times the files' bytes had been sent. The stores took uploads little faster than this link, so a faster one may well find them the limit. None was tried.

## Wrong guesses

- **"The writer is the truth."** An independent check had the writer lose one old body unnoticed. The guest noted a finding of its own, passed its mark and was ready. The only good copy then left with the standby.
  A guest now asks the standby for any body that the writer lacks, and is not ready while it has such a finding.
- **A retired site gets no data.** A Cassandra cluster that had spanned both sites went on sending it every page, which `check` noticed in the first drill. `place remove` now takes it out of the keyspace.
  For the same reason a guest clears no strays: its removals would reach a site whose stranded rows it never asks about.
- **New certificates fail no write.** One put in 1,922 got 500 when the lab certified north. A process makes the TLS context of a channel at its first use, and found the files in mid-copy. That is now an undelivered call.
- A copy that slept under a low limit did not wake when the limit was raised.

## Not done

- The copy reads from the writer, and so shares its link. Reading from the standby would spare that.
- The lanes for bodies do not follow the journal during their full copy. So a copy that outlasts `guest_records` needs a second listing.
- After an incomplete failover a guest must begin again under a new name, since no rejoin takes voided writes out of it.
- `adopt` does not compare a guest, so an adopted table must not be migrated while one is there.
- A row that the writer has lost unnoticed is not taken from the standby. The manual has an audit run first.

## Sealing keys

A key is stored at both sites in a form that only opens. Then a second entry gives it a generation, and the highest generation seals. The journal's state carries the generation, and `rekey` waits until every reader has heard of it.
Leaving guards to their cache of 60 s would have been simpler, but a guard that is idle reads its key only after its next put, so the command could not have said when the old key was out of use. It took 1.3 s under load.
