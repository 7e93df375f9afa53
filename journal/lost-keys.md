# A lost key is unavailable

## The problem

Up to 0.6.0, a key whose newest write was lost read as its older version, or as absent. That kept a site available, and two checks showed its price.
A backup tool copied the older version over the last copy of the newer one. And a create-only upload took a lost file's name.

## The rule

A key is lost while a put above its head is lost, may have been acknowledged, and has no finding that has ended. stores/lost_keys.py is the only place that says so.
A put with no outcome counts only if a failover may have voided that outcome.
At first that meant any put below a void. The drill `two-places-lost` then found a key withheld, and in no report, for a put that an earlier restart had settled.

## What was weighed

None of these was measured.

| Question | Chosen | Passed over |
| --- | --- | --- |
| How does a read learn of it? | The query for the heads also names the keys beneath an unreleased loss. Only those cost more queries. Recording a loss already evicts its key, and a lost key never fills a cache, so held and cached reads cost nothing more. | A second query for every miss. A flag in the journal's state, which one old conflict would keep raised for months. A column in the heads, which needs a migration. |
| When does it end? | When the write's finding ends. The head is then read again, since a replay may have come between the two looks. | When the loss is released. The gateway did that, and a conflict is not released until it is settled (K145). |
| What does a listing do? | Its page ends before the lost key, and the next is refused. Other prefixes of a bucket can still be listed. | Refusing the whole kind. Leaving the key out, which is what makes a backup tool delete it. |
| Does a later upload meet a link to a lost version? | Yes, as with no failover. The harm came from telling the uploader that the name was free, and reads and conditions no longer do. | Withholding the page until the conflict is settled. A user could then not mend a page by uploading its file again, and every such rejoin would leave findings open. |
| Are conditional deletes refused too? | No. A delete is one of the ways out, and Django's are conditional. The lost write becomes a conflict. | Refusing them. |

## Three of those choices were reversed

- **A conflict no longer ends it.** A put of which only the parcel is left becomes a conflict above an unchanged head, so a backup tool met the same older version. A conflict that is only a repair's copy of something older than the head, or that missed a delete, still withholds nothing.
- **A delete that names a version is refused.** Its condition is false, or cannot be judged. Django's own deletes have looked at the lost writes, and say so with `Write.knows_losses`.
- **Links ask the rule.** Once a lost file answered 503, a page was served whose file was not. Another upload does not meet a link to a lost version either, since the operator may yet keep the lost one. Editing the page mends it. The fear that rejoins would stay open is met by letting the file's conflict stand for its pages: their own findings end.

A link costs a query only if its key is lost, or if its version lies beneath the head and before a failover or a restore. Each recorded loss posts a notice, so that held pages are checked again. Turning the holders' era at each failover would have done that too, but would have rechecked every page.

The simulator's checker and the judge both hold reads to the rule. The checker at first counted a loss from the moment that its row was set aside. Seed 142 pauses a promotion between that and the eviction, while the site is still a standby that may trail. So it now counts from when the writer has listed the loss.

## What it leaves

A site that goes on alone knows nothing of the writes in its void range, so their keys read as older until the rejoin. No rule can withhold just those: a history in which the other two places took a write, and one in which they did not, leave this site the same disks. Withholding every key would be right, and is what the site does until the operator gives `--accept-missed-deletes`. A witness that returns before the old site has those intents, and they are still read only at the rejoin.
At the standby, a key may show its older version between the end of its finding and the arrival of its replay.

## Puts of releases up to 0.5.0

Those acknowledged a put before its outcome was safe, so the rule also asks `State.confirms_from`. We first recorded such a put as presumed, which needed no change to the rule. But its resend then stayed unknown even after its replay.
