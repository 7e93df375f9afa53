# Acknowledging a put only once its outcome is safe

## Problem

A put's outcome is known only in its own site when it is acknowledged. If that site's keeper and database are [both put back from a snapshot](bugs/keeper-and-database-go-back.md), nothing anywhere knows of it, and `rejoin` closes its line as never acknowledged.

## What was tried

`Writer._leave_trace` sent `Confirm` for every put, beside its receipt, where it now does so only if the receipt fails. That is three lines. The put is then answered once two places hold its outcome.

| Measure | Today | With the change |
| --- | --- | --- |
| The old site goes back (the first test in test_old_disks.py) | Acknowledged, and then closed | Never acknowledged, so closing it is right |
| The new site goes back (the second test) | The report omits the write | The same |
| Median of 100 puts of 2 KB, one after another, on a small lab at 80 ms | 107 ms | 185 ms |
| A put that commits as its site is cut off | Acknowledged | Unknown (504) |
| Seeds 0 to 29 | | None failed |
| The simulator's scripted tests | All pass | 21 of the 615 that ran failed. The run was stopped before the last 35. |

Each latency is from one run, on a machine with 32 cores and a load of 50 to 60.

Of the 21, one is a real cost: each guard calls the scribe for each put, past the relays, which is what relays are there to prevent. Most of the others set up a put that is acknowledged with no safe outcome, which the change rules out. Three (in test_rejoins.py, test_repair_by_cell.py and test_reports.py) were not traced. We saw no broken promise.

## Why it was not kept

It cannot help the second case. There the intent and the outcome are both held by two places, of which one is lost and the other has forgotten them. Only waiting for all three places would help, and then losing the witness would stop writes. So a keeper must not be put back from a snapshot either way.

For the first case it looks sound, and this is a judgement about risk, not a proof that no fix exists. It changes the path of every put. It was not run through the drills or any lab test, among them those that bound the pause of a switch and the time to an answer under overload. To keep it, batch `Confirm` through the relays, rewrite those tests, and run the drills. Receipts could then go, once no guard of an earlier release is left.
