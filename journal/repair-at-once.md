# Repair at once

## The problem

A failover gave an exact list within seconds, and the site then stayed broken. In an outside check, `reconcile` could render 93% of the dangling pages with the old site down, but nothing ran it, and they still gave 503 after 75 s.
Nor would any repair take a file from the old site before its rejoin, even if its stores had never stopped.

## The design

Once the report is written, the leading controller has each cell's auditors make the pass that `reconcile` makes without the other site. That includes the replay of a lost write whose row has trickled in since. Five things differ.

- **It takes bodies from whichever of the old site's stores answer.** Each is checked against a digest in this site's row, so nothing about that site need be trusted. A probe of each store comes first, so a dead site costs the pass 0.3 s and no timeout.
- **It writes nothing that could spoil the rejoin.** It gives nothing up and relinks nothing. A page that now renders differently is not written again while a lost edit of it may yet be replayed, since that edit would become a conflict.
- **It mends what lies beneath a lost write.** A busy page often has its newest edit lost and the one before dangling, and the report has one line for both. The first version left exactly those pages at 503. They now serve the older edit, and the line stays open.
- **A key that is read goes first.** A read that misses a body already told the cell's auditor. That now puts the body back on the spot, and the read waits up to 0.5 s for it. The pass ends the finding later.
- **It comes back by itself,** at once for a new line or a store that has returned, and otherwise after a rest that doubles from 2 s to ten minutes.

| Option | Why not |
| --- | --- |
| A last step of the failover | The hooks that move the traffic run after the failover, and would wait for the repair. |
| Start a `reconcile` operation | It would hold the repair lock, show in `status` as running, and make a rejoin wait. It would also run only once. |
| Render on each read, and store nothing | Files would stay missing, and so would every page that nobody reads. |
| Replay lost writes from the old site's database too | It has not set them aside, and its rows may be a restored backup's. That needs the rejoin. |

The order is marked in the failover's record, not inferred from the lack of `--no-repair`. So an upgrade in the middle of an emergency starts no repair, and neither does a record that stands in for a lost one.

## The comparison gives way

On 122 machines the failover's comparison of the stores ran beside the repair at the same priority, and the repair took 107 s, of which the protocol explains 7.
A comparison now waits up to 2 s after each page while its process repairs or the other site rejoins. It never stops altogether, so a repair that hangs cannot keep `stores_verified` false for good.
A lower priority in the limiter was not tried: that orders one process's requests, and the two meet in the store. The gain has not been measured, since one machine's lab has too few keys for the comparison to matter.

## Measured

`bench emergency --repair`, on one shared machine, with the old site killed. The time runs from the start of the `failover` command until 99% of the lines that it restores are back.

| Load | Dangling | Restored unasked | Report | Restored by | Load average |
| --- | --- | --- | --- | --- | --- |
| 50 writes/s, content stalled for 5 s | 231 | 231 | 1.3 s | 2.1 s | 42 |
| 300 writes/s, content and blobs stalled for 30 s | 8,581 | 7,851 | 1.3 s | 3.9 s | 23 to 29 |

In the second, the other 730 lines needed a file. All were restored once the old site's stores were up, before its rejoin.
An earlier run of it took 11.7 s, on a machine whose load average was passing 100. That run and the first row timed the very last line, which can wait for a client to replace a file.

## Tests

tests/simulation/test_early_repair.py has the scripts. Half of the seeds repair at once, and half of their failovers then ambush a process in the repair. Every other script, drill and benchmark passes `--no-repair`, unless it is given `--repair`.
The first 200 seeds found [an older bug in reads](bugs/undecided-delete-excused-a-lost-file.md), and none in the repair.
