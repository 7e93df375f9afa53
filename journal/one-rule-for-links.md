# One rule for links

Reads, reports, repairs and `explain` each combined three functions in their own way: `unmet_links`, `dead_links` and `lost_links`.
All three skipped a link of version 0 and one that a delete had covered, and the first accepted any whole older revision. So
pages were served whose files answered 503, and a report called a page repaired that no reader could get.

Now `judge`, in protocol/links.py, takes the facts of a link's key and gives a verdict. `judge_links`, in site/links.py, is the only
code that gathers those facts. Its callers differ only in how they look at a body: by reading it, by a sample, or by the records.
A read first tries the cache, which can only say that a link is met.

| Option | What became of it |
| --- | --- |
| Judge only the key as it is now, and drop the pin. | A standby would serve a page before its file had arrived. |
| Never let an older revision stand in. | Each new logo would make every page answer 503 at the standby until it had crossed. |
| Let it stand in, but check again at each read. | Every read of every such page would ask the database for as long as the blob store lagged. |
| Let it stand in at a standby, and have the failover's report post a notice. | It was the design. A held page was served from the opening until the report had come to its file. |
| **Have the promotion post one first, for every key above its store's watermark.** | [Chosen](bugs/held-page-outlived-its-file.md). |

A page that waits only for an operator's choice has nothing left to repair. Keeping its line open would have ended each such rejoin as
`needs_attention`, and nothing would have closed the line after the choice. A new state would have broken programs that read reports.
So the line is `restored` with a note, and the report counts such keys as `waiting` by asking the rule again.

The simulator has two more rules. The writer serves no page between two reads that miss a reported key which it lists. And once the stores
are verified, the report names every older page that lists a key whose write or body it has lost.
