# Each cell in `status`, and the action that would help

**The problem.** With one of the writer's databases frozen, the console called every lag unknown, showed no healthy shard, and offered a switch "of 0.05 s" that aborted after 21 s. A site's watermark is its lowest cell's, and the auditors publish none while any cell is silent.

## A cell's lag

| Option | Verdict |
| --- | --- |
| Publish each cell's marks in the journal's state | Entries carry the state whole, so 40 cells would add 240 numbers to each. |
| Have each controller read every database | 80 calls a look for each controller, half of them across the link. |
| A backlog for each cell, beside the site's | It doubles the work of following the journal, whether or not anyone looks. |
| **Let the auditors' routine probes bring the marks, and put the cell into each key's hash** | Chosen. It adds no call and no memory. `status` makes one more pass over the backlog. |

Only the last was built. A probe is up to 1.5 s old, so a cell's mark is the higher of the probe's and the site's. The count can be too high, and is unknown once a cell's oldest writes have spilled from the backlog.

## The advice

`protocol/advice.py` is a function of the status. It prefers a switch, which loses nothing, whenever the writer's databases can be fenced and the standby has caught up. It advises no move to a standby that is not ready, unless the writer is gone.

The dry run first asked the old scribe to try its fence, as a drain does. That call also replaces the holds of a switch that is draining, which a dry run must not do. It now goes by the status: a database that fails its trial while the site's marks are unknown. So for the 7 s that a hung database takes to show, a dry run still passes. A rehearsal does not.

## "Some writes fail"

Writes counted as down only if every database failed. With the content store dead, every save of a page failed under a banner that said "some". The verdict now goes by kind and by cell, and `failing_kinds` names each kind that no cell takes.

**Not done.** A store's own machines, such as a database's replica, and the web processes appear only in the problems that name them.

**Tests.** tests/simulation/test_cells_in_status.py, tests/readiness/test_cells.py, and the console's, in Chromium.
