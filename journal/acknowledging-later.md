# Acknowledging a put only once its outcome is safe

## Problem

Up to 0.5.0, a put's outcome was known only in its own site when it was acknowledged. If that site's keeper and database were [both put back from a snapshot](bugs/keeper-and-database-go-back.md), nothing anywhere knew of it, and `rejoin` closed its line as never acknowledged.

## Options

| Option | Result |
| --- | --- |
| [Receipts](receipts.md) with the site's own keepers | What 0.5.0 did. They are on the same site's disks as the row, so one snapshot takes both. |
| One `Confirm` to the scribe for each put | Three lines, tried for 0.5.0 and dropped. The median of 100 puts in a row went from 107 to 185 ms at 80 ms between the sites. Every guard called the scribe for every put, past the relays. |
| Send outcomes back in the leases, as those of deletes are | Not built. Every reader at both sites would hear of every put. |
| `Confirm` in batches, through the relays | Taken. It replaces the batch that reported commits, and the one that left receipts, so a put makes fewer calls than before. |

We had judged the second round trip too dear, because it could not help when the *new* site's keeper goes back. That was the wrong test: that case has a fix of its own.

## How it works

The scribe's reply says, for each write, whether that very call recorded the outcome, and comes once the record is safe. For any other write the guard reads the journal, and acknowledges only if the outcome there is its database's verdict. So a switch, a spare scribe or a failover may decide first without failing the write, and a restore that makes the scribe decide otherwise gives "unknown". Deletes go the same way, which replaced their second look at the database.

We considered having the scribe remember recent outcomes instead. A spare has no such memory, so the journal would have had to be read anyway.

A resend that meets its first try confirms the commit that the database remembers, which may be a replay. It skips that if the database had already followed the journal past that commit.

A refused put does not wait for its refusal to be safe, since no failover applies a put. `Confirm` carries any outcome, so that can change.

The scribe's early look for unreported commits is gone too. It only narrowed the time in which an acknowledged put had no outcome.

## When a missing outcome still proves nothing

| Case | Rule |
| --- | --- |
| An earlier release took the put | The journal's state has the first opening by this release. No put below it is closed as unacknowledged. Receipts in old keepers' files are ignored, since 0.3.0 and 0.4.0 left none. |
| An incomplete failover voided a safe outcome | The rejoin reads the entries that the keepers dropped, and marks such a loss as certain. If those keepers have lost their disks since, the line stays open. If they have only rebooted, [every place must answer](bugs/rebooted-keepers-need-a-give-up.md). |

For the second, it would have been one line to treat every incomplete failover like an upgrade. But every failover without a witness is incomplete, and each one under load would then have ended in `--give-up-on`.

## Cost

A put takes a second round trip, and one that commits as its site is cut off gets 504. While a site's only scribe restarts, puts that have committed wait for it.

In one run of `bench steady --rate 300` on a small lab at 80 ms, a page write had a median of 262 ms and a delete 258 ms, and none of 9,739 writes failed. The machine's 32 cores had a load of over 44, so that shows only that a put now costs what a delete does. The scribe's load with 40 cells was not measured.

## Tests

tests/simulation/test_outcomes.py, and the first test of test_old_disks.py.
