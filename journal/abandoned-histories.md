# Histories that were given up

## Which of two orders wins

[Five strides for a stopped site](going-alone.md#both-sites-are-told-to-go-on) made the later order win. But a forced failover exits 5, so operators repeat it, and each repeat drew more:
1502, 3502, 5502, against 5002 for two places that had [since deleted](bugs/k27-lone-site-overrules-two-places.md).

| Option | Verdict |
| --- | --- |
| A larger constant | Enough repeats beat any. |
| Keepers refuse a lone chain, and the writer outbids it | The lone site's rows can replicate before the new void range exists, and lie above the tombstones. Not built. |
| **A lone site does not climb, and two places count furthest** | Chosen. Only two places take deletes, so theirs is the history to keep, whichever order came later. |

A running lone site opens no epoch when it is told again. A restarted one steps by 10, and draws a blind epoch again only when its 500 numbers are used up, after 49 restarts, or if its database is ahead of its keeper.
Each of those orders needs `--accept-missed-deletes`.

## What is kept of a void range

Its deletes stand and its puts are replayed, if the rejoin finds them. A backup that turns up [afterwards](bugs/k34-backup-from-abandoned-history.md) is another matter: the operator has gone on without it.

| Option for such a backup | Verdict |
| --- | --- |
| Refuse it | The standby's stores are promised to refill with no operator. |
| Treat it as a second rejoin | It would apply the wrong delete that `--accept-backup` was meant to undo. |
| Empty the whole database | It would empty adopted tables too, and copy everything. |
| **Erase the range, and copy in full** | Chosen. It is erased only once the other site is known to be whole, and after that site's losses have claimed their stranded writes. |

## Histories that share their versions

A void range works only if the new epoch is above all that were given up. With empty keepers nothing ensures that: two runs of `--accept-backup` from the same backups
[draw the same epoch](bugs/same-backups-draw-the-same-epoch.md), and so can forced failovers that followed the backup. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Draw the epoch at random, or from the wall clock | There are only about 1,000 strides, clocks may be anything, and a lower draw leaves the earlier history above the void range. |
| Name each history, and erase what a database has from another | Refusals, losses, requests, findings and the fence are all keyed by version, and the casebook is copied between the sites before a database is admitted. One table left out would act on this history's writes. |
| **Name each history in the deployment's id, and refuse a database from another** | Chosen. Every call already checks the id, the casebook's and the other site's included. The operator empties the database, and it refills. |

Body stores are not refused, since the writer's may hold the only copy and is often not restored. Each records the history that its watermark was earned in.
