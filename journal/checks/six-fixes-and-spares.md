# An independent check of the core, of six fixes, and of sites with spares

It ran commit 18272c12 at the default settings, on a shared machine whose load reached 290. So the rates were low.
It found no unlisted lost key and no undone delete. Three of the six fixes are incomplete.

## The six fixes

| Bug | What was tried | Result |
| --- | --- | --- |
| K132 | Refused puts were retried after a failover, a give-up, a rejoin, a switch and a second failover. | **It still shows.** |
| K134 | Eight clients replaced files through Django, with a killed and a frozen process, a killed database, a cut, two switches, a failover, a give-up and a rejoin. | It held, in one run with 145 acknowledged replacements and 34 answers of 503. |
| K141 | A standby missed 40 carried files, 10 MB in all, and returned over 1.3 Mbit/s. | **It still shows on an `ha` lab.** |
| K148 | Each actor of twelve histories was searched for after a failover, a give-up, a rejoin and a switch. | **It still shows if only bodies were lost.** |
| K149 | Unanswered updates, a delete and an insert lay above acknowledged changes of six rows. | It held, once. |
| K213 | Forty pages listed a file, with restarted controllers, a later small upload, or later replacements. | It held in five runs. Only one made pages unavailable: 41 keys were counted, and 41 answered 503. |

The causes below come from reading, and were not tested.

**K132.** Once another client has written or deleted the key, the retry gets 412 until the rejoin (2 of 2 runs).
In one run it did so for 6 s more, after its line said that it was never acknowledged. In the other, the site was given up, and the 412 outlasted the rejoin by the 20 s that were watched.
Puts that were refused before the cut got no 412, and no retry took effect twice. `basis_of` excuses a try only once `endings` has the rejoin's note.

**K141.** The standby was 34 files behind after 170 s and 41 MB, and in a second run 35 behind after 137 s and 28 MB. With bare files it was level in 108 s.
Several auditors fetch at once, so no reply arrives in 15 s, and each goes on to the next keeper. A small lab, on a quieter machine, was level in 75 s, having received 21 MB.

**K148.** Two actors put one file, and neither body reaches the new site. A search finds only the second (2 of 2 runs), even after a give-up removes the key.
It finds the first if there is no second put, or if the rows were lost too. A lost put beneath a carried put or a delete is not found either, which was not counted as wrong.

## The record

Six runs recorded 87,222 requests, with 19,147 acknowledged writes, resends included. First tries that were acknowledged include 2,314 deletes, 5,988 conditional writes and 9,338 carried puts.
There were 3,007 resends, 74 keys in reports and 28 reads that named a lost write. No check raised an alarm.

| Lab | Faults |
| --- | --- |
| Small, three shards | Failovers and rejoins of a killed, a paused and a cut-off writer. Nine switches. Eight node faults. Cuts, and a dead witness. |
| `ha`, without Cassandra | Eight node faults, a failover with its rejoin, and every process killed at once. |

The longest gap between acknowledged writes was 0.8 s in a switch, and 10.8 s in all. A seventh run, on `ha`, met the script's own time limit before its record was saved, and has no verdict.

| Promises | Judged |
| --- | --- |
| B1 to B4, W1, W2, W5, W7, R1 to R3, R5, C2, M1, M9, M14, M15 | Yes |
| B5, B6, W4, W6, W8, R4, R6, R8, R12, R14, M2, F2, N1 to N4 | In part |
| The rest, among them scale, latencies, lone sites, incomplete reports, restores and choices | No |

The [earlier checker](the-record.md) ran unchanged, with the excuses that its page lists, and caught all 872 errors planted in a record. It cannot see K132, since it excuses a resend's 412 on a listed key.
New checks of R4, R5, M9 and statuses were not tried with planted errors. That of R4 can object only if the file was read as lost both before and after the page.

## The [finds under takeovers](takeovers-and-balancers.md), on `ha`

| Script | Result |
| --- | --- |
| A new gateway session at a deposed primary | No deleted row in 3 runs of 6 logins |
| A marked read after a switch | 503 in all 6 switches, 5 of them with a stall |
| Editors behind the balancer | All 1,530 reads were right, in 8 switches with a stall. |
| Django at a demoted primary | No deleted row in 185 reads |
| Conditional appends at the S3 gateway | All 83 acknowledged ones were there once, and no refused one. |
| All clients, under takeovers and moves | 855 acknowledged writes, and no wrong one among 5,281 reads. A switch aborted as its database was killed. |

## Leads left

- The script for cells was not run, nor K134 across a database takeover, nor K141 on `ha` with a quiet machine.
- K213 with links that go through another key, or with over 50,000 pages.
- Even a small lab receives its missed parcels about twice.
