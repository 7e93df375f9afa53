# A write that is seen before it is durable

## Problem

PostgreSQL hides a commit while it waits for the synchronous replica, and shows it if that wait is cancelled, as our own timeout does. A takeover can then undo a write that was read.
That is allowed for a write that got no answer. But [cache entries](bugs/k28-undone-write-stays-served.md) and [links](bugs/k32-page-lists-undone-file.md) outlived it.

## Options

Only the chosen ones were built, and none was timed.

| For the cache | Verdict |
| --- | --- |
| Never cancel the wait | Backends pile up, and a fence must end them, which shows the commit all the same. |
| Make each read durable before it fills the cache | A flush for each miss, and no reads while a replica stalls. |
| Empty the cache at each new life | Right, but every restart would send all reads to the database. |
| **Evict the keys of the intents that the new life lacks** | Chosen. Any write that could be undone is still open, since a fate is recorded only once it is durable. The scribe already settles exactly those. |

The eviction must come after every reader has heard of the new life. Otherwise one could take a fresh ticket, read the old primary, and fill the entry again.

| For links | Verdict |
| --- | --- |
| List the undone write as lost, and let a repair rewrite the pages | The page is down until an operator acts, for a write that nobody was promised. |
| Pin the newest version below the shard's mark | An acknowledged upload can be above the mark, and the standby would then serve the page without its file. |
| Let a reader excuse a link to a refused version | Both sites would have to keep every refusal for good. |
| **Make a recent head durable before it is pinned** | Chosen. It costs a call only when the head is above the mark of the same snapshot. |

The first draft compared the head with the journal's settled mark. That can pass the write as refused while a large body is still being stored, so the mark must come with the head.

## The drill

`stalled-replica` does this twice under load, and reads every key with the caches as they are. Its first run kept every promise but one rule of the judge: a write that had got 504, and had been read, was listed as `maybe_lost`
"though no database lost a disk". The line was true, since the takeover had undone it. The rule now allows that, only for a write that was never acknowledged, in a run that froze and killed one database node.
The second run passed. The drill was not run on the code before the fix.
