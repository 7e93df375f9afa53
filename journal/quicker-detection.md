# Passing over a dead or slow scribe, relay or reader sooner

## Problem

On an `ha` lab, a lost scribe stopped writes for 1.8 to 2.8 s, and one that ran for 50 ms in every 500 was never replaced. A frozen web process or relay held every delete for 3 s, again and again if it woke in between. Guards that left a relay never returned, and all 24 ended on one of two.

## The scribe

A spare went by the keepers' silence alone. A scribe that crawls reaches them twice a second, so no shorter timer would catch it and also spare a pause of 0.3 s. The spare now calls the scribe ten times a second. A silent tick counts one, an answer takes off two, and it acts at `detection_seconds`. A refused connection needs no count.

A quorum of keepers must also have missed a heartbeat, or two scribes that cannot reach each other would take turns. A scribe that is under 5 s in office, or is promoting a site, is replaced only by the old rule or if it is dead. A move calls the new site's scribes four times in 0.1 s, and takes one that answers each time.

| Longest gap in writes, in the simulator at 80 ms | Before | The test now allows |
| --- | --- | --- |
| Killed | 2.1 s | 1 s |
| Frozen | 2.2 s | 1.5 s |
| Slow | Never replaced | 1 s, and replaced within 3 s |

A frozen one cannot come under 1 s: 0.7 s are followed by two round trips for the election, and two for the write.

## Leases

| Option | A frozen holder costs deletes | A bad link costs reads after |
| --- | --- | --- |
| 3 s from every keeper, as before | 3 s | 2.5 s |
| 1.3 s from every keeper (computed) | 1.3 s | 0.9 s |
| 1.3 s from the sites' keepers, 3 s from the witness's | 1.3 s | 2.5 s |

We took the last. A delete needs any two places to clear it, and the two sites do that soon. A reader needs any two to grant, and keeps its own site's lease fresh beside the witness's long one. Without a witness all leases stay long. While the witness is down, a bad link makes reads wait after 0.9 s.

A stall of both sites' keepers at once also ends the lease after 0.9 s. Reads then wait for as long as the old lease would have lasted, so none fails that did not before, but `/readable` says 503 meanwhile.

A holder that was silent for a whole short lease gets 0.5 s at a time for the next 10 s. We first meant to grant it none, but two hiccups of a healthy process would then have failed its reads. A grantor that was itself paused blames nobody. A relay on such leases grants none, so its guards move on.

## Relays

A guard stayed with a working relay because the one that it left would hold up deletes until its grants ran out. It now goes on confirming to that one, so a move costs nothing. Every 5 s it tries the relays that it prefers, and returns after five prompt answers.

## On real processes

This is one run of `bench death` on `ha`, at 40 writes a second and a load of 52 to 58. The checker passed, and no request failed for a client that resends.

| Seconds | Killed | Frozen | Slow |
| --- | --- | --- | --- |
| The scribe, replaced each time: the gap in page writes | 0.85 | 1.2 | 1.5 |
| The same: the slowest write | 1.1 | 3.7 | 1.7 |
| A relay: the slowest write | 1.4 | 1.7 | 0.6 |
| A web process: the gap in deletes | 1.5 | 1.8 | 1.6 |

Deletes were so rare that their gap reached 1.9 s with no fault, so the last row is only a bound. The write of 3.7 s was [traced and mended later](failing-nodes.md#the-scribe).

## Tests

tests/simulation/test_replacing_scribes.py and test_dead_readers.py.
