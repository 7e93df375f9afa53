# An independent check of the leader lease and the new write path

Somebody who wrote neither read each change for sequences that break a promise, and then recorded clients on a lab.

## What reading found

| Change | Find | Shown | End |
| --- | --- | --- | --- |
| The leader lease | One marked reader could abort a switch. The lease's recall lapsed in any round of over 5 s, and each loan then kept the next round from fencing. | In the simulator: aborted at 89 s, and done in 22 s with no reader | Fixed |
| | A Django `GET` that commits gave no epoch, so a cut-off writer could answer that client's next read. | No | Fixed |
| | A guard that slept through a move and the move back could refuse a delete on what it had read as the standby. | No | Fixed |
| | The epoch's cookie belongs to one host name. | No | In the manual |
| A failover that skips its first look | It judged an abandoned site on a start of the journal that was 0.5 s old. | No | Fixed |
| Patience with a queue | It also kept a delete behind a put for 10 s, not 1. | No | Fixed |
| Commits by sets | Their locks could fill PostgreSQL's table at its default size. | No | Fixed |
| Writes in waves | None. Nine seeds held in which a third of the clients' writes had a deadline of 0 to 0.3 s. | | |
| Early conditional puts, which are only a variant | The look was held to the floors from before the read. | No | Fixed there |

**A miss.** We suspected that counting the writer's queue as pause could stall a switch. With one shard, and a blob store that took 2.5 to 4.5 s, switches took only about a second longer, so we dropped it. On forty cells with one starved, they then took 51 s. The wait now has a bound.

## The record

[moves/record.py](moves/record.py) runs the judge's clients at 150 writes a second on a small lab, with puts carried and the repair on, as by default.
Beside them, four editors put their own pages through the shipped `haproxy-cells.cfg`: two with cookies, and two known by address. After each acknowledgement they read through the balancer, and straight from both sites with an epoch, with none, and unmarked.
Unmarked reads may trail, so they are the control. The cookie rests for 5 s here, not 60, so that reads name an epoch again before the next move.

| Script | What happens |
| --- | --- |
| `moves` | Four switches. Then three failovers, each at once after the writer is cut off from the other places but not from its clients. It is back within seconds. |
| `nodes` | Eight nodes are killed or frozen in turn. Then a switch, a power cut, a failover and a rejoin. |
| `overload` | 1,500 more writes a second for two web processes, with the database frozen for 4 s. A switch and a failover come beneath that. |
| `hang_ups` | The only scribe is killed four times, for longer than the editors wait. |

| Commit | Script | The judge's requests | Marked reads that were answered | Those that missed the write | Unmarked ones that did | The judge |
| --- | --- | --- | --- | --- | --- | --- |
| 9b4bb9f4 | `moves` | 28,690 | 2,056 | 0 | 562 | One false alarm of its own. Two of the three reports were not held against the keys. |
| | `nodes` | 47,375 | 2,657 | 6, after two puts that had been given up | 306 | Passed |
| | `overload` | 94,506 | 541 | 0 | 64 | Passed |
| 06c332c0 | `hang_ups` | 12,108 | 255 | 3, after one such put | 66 | Passed what needs no move |
| With the fix for that | `hang_ups` | 11,470 | 267 | 0 | 70 | Passed what needs no move |
| **17676d6e, with all of the above** | `moves` | 30,666 | 1,964 | 0 | 544 | Passed |
| | `overload` | 85,429 | 420 | 0 | 43 | Passed |
| | `nodes` | 31,473 | 2,030 | 0 | 401 | Passed |

The last `overload` was one: of its 71,307 writes, 43,557 got 503 and 1,758 got 504. None went unanswered.

The judge knows nothing of the editors' writes, so it calls each report's line about one of their pages a false alarm. That fails `few_false_alarms` in three runs, the last `moves` among them, on those pages alone. The table leaves it out.

**A put that had been given up replaced a later one.** That is old, and is [fixed](../bugs/write-outlasted-its-client.md). It is rare even in `hang_ups`, so the simulator's test is the better evidence of the fix.

**The judge's false alarm.** A conditional put got 504 as its site was cut off, and its resend got 200 after the replay, 11 s later. The judge took the put for acknowledged all along, and so blamed a read of the older version in between.
Such a resend now binds only the reads after its answer, and only if the report's line was `maybe_lost`.

## Not checked

No record was made through Django or the gateways, on `ha`, in cells, with TLS or with no witness. The machine's load was 40 to 125, so no time here means anything.
