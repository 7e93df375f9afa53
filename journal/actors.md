# Saying whose work was lost

**Problem.** A report named keys and times. To tell an editor that a save was lost, an operator had to match those with the application's logs, which may have burned with the site.

| Option | Verdict |
| --- | --- |
| Keep the actor in the row. | The rows that a report lists are just those that did not arrive. |
| Put it in the parcel. | A put with a parcel is seldom lost. Bare puts and deletes have none. |
| Put it in the intent, in the clear. | The witness, which may be rented, would learn who edits what. |
| **Put it in the intent, sealed.** | Chosen. It costs its own length and 28 bytes. An intent with no actor grows by 2. |

Recovery only copies the sealed bytes from an intent to its finding, as it does the time, and no decision reads them. The controller opens them for each page that an operator asks for, with one query for the key.
So a failover's report does no more work, and no table or migration changes.

The key is the first shard's, which both sites have even where nothing is carried. A transaction names its actor in a setting, so Django and the SQL gateway needed no code.

| What it does not do | Why |
| --- | --- |
| A put names nobody if its guard has not got the key within 0.25 s of asking. | A name for a report is not worth a failed write. |
| A partial report has no actors while the first shard is unchecked. | That shard may be down, and must not hide the report. |
| Audits, writes that only a rejoin finds, and lost replays have none. | They come from the stores, which do not keep it. |
| The S3 gateway names none. | It has one access key. |
| The sealed length shows the name's. | Parcels show theirs too. |

We did not time it.
