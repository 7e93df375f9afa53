# One applier for the journal

## The problem

The followers, a switch's drain and a failover's promotion each ordered transactions, deletes, losses and evictions themselves. A review found that the drain dropped the deletes that a rejoin had upheld, which the other two kept.
That was mended in the drain alone. We then read the three side by side, and took each difference for a reason or a bug.

| Step | A follower | The drain | The promotion | Verdict |
| --- | --- | --- | --- | --- |
| Undoing a refused delete | First, but the lane of tombstones did it after its transactions | First | First | No reason. It now comes first everywhere. |
| Transactions | Before it reads on | In tasks that queued for a lock | Before it reads on | No reason. The lock is gone. |
| A restarted database | Begins again | Gives a doubt | Fails the attempt | A reason: the drain's proof must say why it does not hold. |
| Deletes below the mark | Never read | Skipped by version | Skipped by batch | By batch is safer, since a site that goes on alone may decide an old intent anew. |
| Evictions below the mark | Never read | Skipped by version | Never skipped | No reason. They are skipped by batch. |
| Evicting a delete or a loss | Each cache node's own follower | After the batch's rows had come | At once | No reason for the drain to wait. A cache node's follower stays apart, since it has a mark of its own. |
| Looking for rows | Beside the deletes | Beside the deletes | Before them | A reason: the report says which deletes had not arrived. |
| A missing row | Is listed in the backlog | Is waited for | Comes from its parcel, or is lost | The reason for three users. |
| Refusals and void ranges | Applied | Not while they are unsafe | Applied | A reason: only the drain reads entries before they are safe. |
| Reading fails | All work is dropped | Batches of voided entries went on, and the proof waited for them | All work is dropped | No reason. The drain drops them. |
| A body store that the process has not been given | The lane stalls | **Passed over, and the proof held** | Leaves bodies to the report | A bug. |

## The design

[`Applier`](../src/siteswitch/replication/applier.py) orders the six steps once, for the lanes whose marks it is given. A follower gives it one lane, the drain five and the promotion three. Each says only what to do about a missing write.

| Option | Why, or why not |
| --- | --- |
| The drain and the promotion only wait for the followers | They must work when every auditor is dead, and the drain must read entries that are not yet safe. |
| One function with flags for its callers | It would take five, and each changes what the caller may conclude. |
| **A base class that owns the order, with three small users** | Chosen. |

## What it gains, and a wrong guess

The review expected fewer lines. The three files lost about as many as the applier has, so the gain is one home for the order, and no speed is claimed.

Our first version took the drain's rule for body stores, and so gave its bug to the followers: an auditor that had yet to be restarted with a new content store moved that watermark past puts that it never looked for.
An independent reading found it. The applier now [refuses such a write](bugs/drain-passed-over-a-missing-store.md) for all three.
