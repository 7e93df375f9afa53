# Telling held pages that a file has gone

## The problem

A row whose file is missing must be unavailable. [Holding pages](held-pages.md) had weakened that twice.

- In cells, a held page asked nothing about its files. It stayed at 200 for up to a day after one vanished, even while the file itself answered 503.
- A page's first read only asked for a verified file's size. One that was corrupt at the same size passed. A test had been loosened to allow it.

Asking for each file on each read costs seven times the packets, and packets are what a small machine runs out of.

## The options

| How a process learns of it | Verdict |
| --- | --- |
| An index from each file to its pages, whose pointers the finder evicts | A table of 32 million rows that every edit must keep, in the file's cell or in all forty. A logo has a million pages. |
| A list in the journal's state, which rides on the leases | It reaches every process, but takes a round trip between places and a working scribe, and every heartbeat carries it. |
| Each process follows the open findings | After a failover 120 processes read 60,000 each. A failed read is no finding until an auditor has confirmed it. |
| **A short list on every cache node, which comes back with the versions** | No further packet while nothing is damaged. The finder waits for its notice, so the next read of the page, in any process, sees it. |

The earlier entry rejected one counter of damage, since each finding would have every page checked again. The step that it missed is that **no index is needed to be selective.**
A copy keeps its links' hashes, and the count of notices when they were checked. A read compares two integers, and looks the hashes up only if they differ.
That also replaced the look-up for each file in sites without cells, so there is one mechanism, and it took 250 bytes from each held page.

## What had to be right

Each but the first has a test in `tests/simulation/test_held.py` that fails without it.

- **Silence about what was never whole.** A failover can leave 60,000 dangling keys, and recent keys are the popular ones. A reader posts only if the cache had the key, or if it was verified or written here and has no open finding.
- **A notice overrules the cache.** A process that holds the file could put its pointer back before the finding exists. So a doubted key must be read, once in each process.
- **A node keeps 1,000.** A process that finds no end to its news checks again all that this node vouches for. We first made that a new era for the whole process. But a hot key's node in another cell is seldom asked, and would have made the process cold.
- **A store that goes backwards** doubts its whole cell in one notice.
- **A restored shard's cache outlives its rows.** The independent check found this one on a lab. A page was loaded after the restore had begun a new era, on the word of its file's cache entry.
  A failover then made that file a loss, and the page stayed at 200. A notice from whoever evicts losses would have missed the entries that another process evicted first.
  So a check of a key whose shard has gone backwards, and is not yet whole, lasts for one read only.
- **An emptied node has lost its notices.** A cell that renews its pointers in batches hears its spare node too. Elsewhere a missing pointer has the files checked against the findings.

## What filling checks

To read every listed file would be 64 million requests, over four minutes of each blob node's core at 0.5 ms each (computed). So filling believes a file that is under its watermark and has no finding.
It reads the files of the first thousand pages before it says that it is ready, which is all of a small site, and the rest at five a second. **A file that rots unread beside a held page is still found only by a slow round,**
that one or the scrubber's. 0.3.0 had the same gap for as long as the file's entry stayed in the cache, up to a day.

## What is left

A notice that cannot reach a node is tried again for a minute. If its sender dies meanwhile, that node's readers learn of the file from the finding's own notice or from the slow round.
While old and new processes run side by side, a failed read in 0.3.0 posts nothing, and only the finding does.
