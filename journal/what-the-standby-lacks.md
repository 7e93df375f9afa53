# A move checks what the standby lacks, and not all since its watermarks

## The problem

The drain and the promotion do the followers' work again from the stored watermarks. One open upload holds those still for as long as it takes, while the followers go on checking everything behind it.
At 2,000 writes a second, a failover that meets a minute's upload would look for 120,000 rows and evict as many entries before it opens writes (computed).

## The design

Each follower of rows, deletes and the cache [remembers the writes that it has done](../src/siteswitch/protocol/checked.py) above its watermark, and its backlog lists the rows that are still missing. A drain or a promotion in the same process skips what is done.
That is trusted exactly as far as the watermark that the follower would have raised from it.

| In the simulator, with 300 puts behind an open upload | Rows of those that are looked for |
| --- | --- |
| From the watermarks | Some, which is all that the test of it asserts; by the code, all 300 |
| With the followers' word | 0, in a switch and in a failover |

**With no upload open it gains little.** A store's stream brings rows in order, so the watermark then stands just below the first missing one, and the window above it is already the list of what is lacking. We have not timed it on a lab.

| Option | Why, or why not |
| --- | --- |
| Remember only the entry that each follower has read to | Built first. The drain reads up to 10,000 versions in one batch, so a batch that ended past that entry was checked whole, and the switch's test still failed. |
| Ask the other auditors for their lists | The call would lie on a failover's path, and wait for any auditor that is dead. Where auditors outnumber cells, the lanes of the others are checked from their watermarks as before. |
| Store the list | It would survive a restart, at one more write for each step of each lane. |
| Vouch for bodies too, and so shorten the report | A body store gives no sign of a restore, except in the watermark that it keeps. One restored from while that stood still would pass, and its lost bodies would go unreported. So the drain and the report still read every body above it. |

## What it does not mend

With real sizes, files were the slowest store in most rounds of a drain, and this changes nothing about files. That is for [the rule of when to fence](when-to-fence.md) and [the holds](holding-writes.md).
