# A lost key is unavailable

## The problem

Up to 0.6.0, a key whose newest write was lost read as its older version, or as absent. That kept a site available, and two checks showed its price.
A backup tool copied the older version over the last copy of the newer one. And a create-only upload took a lost file's name.

## The rule

A key is lost while a put above its head is lost, may have been acknowledged, and has no finding that has ended. guard/lost.py is the only place that says so.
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

## What it leaves

An incomplete failover knows nothing of the writes in its void range, so their keys read as older until the rejoin.
At the standby, a key may show its older version between the end of its finding and the arrival of its replay.
