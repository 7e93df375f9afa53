# After a power cut, puts that never committed needed `--give-up-on`

**Found by** seeds 6, 22600 with `--carry some`, and 155 with the [quicker takeovers](../quicker-takeovers.md). At first we excused seed 6 in the simulator. It has not been shown on real stores, since `lab kill` is no reboot.

**How it showed.** A rejoin ended `needs_attention`, over `maybe_lost` lines for puts that neither site had. Without a witness, every power cut of a busy writer would have ended so.
In seed 155 a page listed a file with such a line, and that kept the page's own lost edits open too.

**Cause.** A database that lost power before a commit looks like a backup from before it. So only the journal can show that such a put was never acknowledged: it has no outcome, or for an early put no parcel.
A rebooted keeper cannot tell its disk from an old copy, so its word counted for as little as an emptied one's.

## Options

| Option | Verdict |
| --- | --- |
| Believe the old site's database | That brings back [a silent loss](k11-acknowledged-put-closed.md). |
| Believe a rebooted keeper | One snapshot can take [a keeper and its database back together](keeper-and-database-go-back.md). |
| Have the rejoin wait for the witness | A dead witness would hold it up for ever. |
| **Believe all places together** | Taken. What was safe was in two places, and the guarantees assume that only one place's disks are lost at a time. Elections after a power cut everywhere already rest on that. |

## The fix

- A keeper records apart whether its disk is *known* to have been empty, old or damaged. Mending a damaged file had dropped its voided entries with no such record.
- For an outcome, every place must give the rejoin its voided entries, and none may be known to have lost a disk since the put. Nobody refills those entries, so two losses in turn could take both copies.
  The keepers forget them before the repair, so the rejoin notes in each shard that all had answered.
  At first only that site read its note. Seed 142 failed back before the repair, so a repair that lacks a note now asks the other site, and for the commits that it had found.
- For a parcel, every place must answer, and one may have been emptied, as in seed 22600. Parcels are refilled, and a keeper is in doubt only until then. Keepers that had all rebooted could not finish that refill either.
  A keeper that [does not vote yet](emptied-keeper-not-heard.md) has answered too.
- A finding says that its put was not early. Once the journal had been collected, any put was taken for one.
- A conflict no longer waits for a lost creation that the key's later write lists.

We first guessed that the lost edits of seed 155 waited for the later `maybe_lost` puts of their own key. They never did.

**Cost.** A site that wrote alone has no second place to speak for it. If its keepers and its database both go back unnoticed, a put that was in flight at that moment is now closed. The guarantees already require such a site to keep its disks.

## What cannot be settled

| A put that no site has | Why it stays open |
| --- | --- |
| It was early, and the failover was incomplete. | It may have been acknowledged with no outcome, by a database that has since been restored. |
| A place that may have held its outcome or its parcel was silent or emptied, and another has rebooted. | Both copies may be gone. A witness that returns only after the rejoin comes too late. So does the old site for a parcel, which only the failover asks about. |

**Tests.** tests/simulation/test_rebooted_keepers.py has each case, one in which the old site does go back unnoticed, and one for the last table.
