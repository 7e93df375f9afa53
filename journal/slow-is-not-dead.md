# Slow is not dead

**The problem.** Work that grows with a backlog had fixed timeouts, and each retry joined the queue that had made its first try late. So a [burst on a thin link](bugs/burst-on-a-thin-link.md) stopped writes for good, and a [large failover](bugs/failover-waited-for-every-body.md) never opened.

## The scribe's appends

| Option | Verdict |
| --- | --- |
| A longer timeout | With 60 s the burst passed, in one run. A larger burst or a thinner link fails in the same way. |
| Believe an answer however late | Unsafe. The keeper may have lost its disk since, and refilled from peers that had yet to get the entry. `appends.pml` finds that with `LATE_WORD_COUNTS`, and a simulator test does too. |
| Resend only after a connection has ended | A keeper can answer without holding the entries, when they do not join its chain. |
| **A late answer shows what has crossed, and counts toward no quorum.** | Chosen. A keeper's word lasts 2 s from the question, as before, so the argument for safety is unchanged. |

Once a keeper's oldest call is 2 s old, it is sent only empty ones. Its queue then drains, an answer comes in time, and the next entries follow. It pulls from its peers what has become safe meanwhile.
An entry is sent again only when the call that had it has failed, or has been answered or overtaken without it.

`Lose`, `Decide` and `Extend` wait at the scribe until the queue is short, and then for as long as a quorum is taking entries. So no retry records them twice.

A link whose round trip alone is over 2 s still takes no writes.

## Parcels

| Option | Verdict |
| --- | --- |
| Two parcels for each put | A rendered page repeats its row, so apart they would take nearly twice the link. |
| **One compressed stream, flushed after the row and sealed in two parts** | Chosen. The row opens alone, and the whole is under 100 bytes larger. |
| The keeper reads only the row's bytes | It could not check the parcel's checksum, and an armed failover counts on the body being there. So it reads the whole parcel, and sends the row. |

A page's row is most of its parcel, so a backlog of pages must still cross before writes open, and that part crosses again with the body.

Leaving the bodies out was not enough. In the simulator, with 16 MB of files behind a link of 200 KB/s:

| What else was on the link | Writes opened after |
| --- | --- |
| The report's head start, in pages of ten files, with one queue for the whole link | 34 s |
| The same, beginning with one file and ending at the first page that takes a second | 4 s |
| Bodies that the standby had already asked for, on the connection that rows shared | 80 s |
| The same, with a connection for rows | Under 20 s |

A report that listed every carried body as arriving would be quickest, but an ordinary failover would then list keys that are whole a moment later. So it fetches for 45 s first. Up to 2 MiB for each page of the report is cut off then, and crosses again.
