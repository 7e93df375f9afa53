# One life for a finding

## The problem

A finding's state was set in nine places, each with `replace(finding, state=...)`. Three faults came of that.

- A conflict's stranded write can be older than its line, when the line's own write never committed. That version was kept only in the
  English note, and `conflicts show` compared the note's text. Rewording the note would have lost every stored conflict.
- The two sites' copies of a line merge by rank: version, then open, conflict, ended. So nothing could follow `restored`. A body that was lost,
  repaired and lost again had the same version, and its second report was dropped by the merge. The simulator shows it: the line stays `restored`.
- A stranded write that the operator did not keep ended as `removed`, the same as one that never committed.

## The choice

`protocol/findings.py` has the table, and the only two functions that move a line. The manual's table is tested against it.

| Way to report a second loss | Why not, or why |
| --- | --- |
| A new operation for each sighting | The report of a failover would not show it, and each scrub would add a line for the same open fault. |
| Last writer wins | It needs a clock, and a late copy from the other site could reopen or close a line. |
| **A count of reopenings in the rank** | Chosen. The merge stays a maximum, so copies may arrive in any order, and the stored rank is still two integers. |

A scrubber that records under a failover's id meets one more hazard: a key has one line, and a newer damaged version would replace the line of
a lost write. That line is all that keeps the stranded write from being released. Such a sighting goes under `damage` instead.

A stale sighting can reopen a line whose body is whole again. The next repair closes it, so we accept that. Only `restored` reopens: a stale
sighting must not undo the record of what was given up.

## What was stored

The migration reads each stored conflict's note once, in SQL, and appends the version to the packed line. Lines that had ended as `removed` by an
operator's choice stay so: a controller that is not upgraded yet could not read `discarded`, and would fail on the whole report.

`--expect-version` is checked against the same head that the write is then made conditional on. A resend after a crash between the write and
the record would find the key changed, by its own write, so it first asks whether its request has committed.
