# An independent check of safe outcomes

A model that wrote none of the code read the changes since 0.5.0 to the write path, the elections and the cache. It then scripted a second fault,
or a command, in the middle of each new mechanism. It found seven faults. Safe outcomes and the cache's claims held. Six of the seven concern the rules for restarted
keepers and for resends after an incomplete report.

## What did not hold

The last column is as of `791cc3e`. Each fix was checked with the script that showed the fault. Number 7 was shown in the simulator only, and the others on labs.

| | Promises | What happened | Seen at | In 0.5.0 | State |
| --- | --- | --- | --- | --- | --- |
| 1 | B2, M5, N2 | With the witness down, a switch's target lost its keeper and scribe for a second after the fence. No site wrote for 70 s, until a forced failover. | `9ee5b8b` | No: writes were back in 1.3 s | Fixed by `3473265` |
| 2 | F9, F10 | In that state, `check` said to start a scribe and two databases that were running. Nothing named the restarted keeper. | `9ee5b8b` | Not reached | `check` names the keeper and the command. Its advice on the databases is still wrong, and `status` was not changed. |
| 3 | N2, N10 | After an incomplete report and `--give-up-on`, the rejoin that rebuilt the site gave 504 to 76 of 86 new edits with idempotency keys. | `9ee5b8b` | No: 0 of 81 | Fixed by `4edc535` |
| 4 | W2 | An edit that only the lost site knew named a lost version from before the fork. Its resend got 412, and it was served after the rejoin. | `3473265` | Yes | Fixed by `e457538` |
| 5 | W7, W8 | East and the witness acknowledged a delete with an idempotency key, and stopped. West went on alone. After the rejoin, the delete's resend got a new version and **destroyed a later acknowledged write**, with no line or conflict. | `4edc535` | Yes | Open |
| 6 | B4, W7 | In the same sequence, east acknowledged a put and then its key's delete. The put's resend committed at west. After the rejoin and a clean audit, **the deleted page was still served**, and no line named it. | `4edc535` | Yes | Open |
| 7 | M15 | East refused an unanswered put after a restore, and west, alone, acknowledged its resend. If east won, the rejoin destroyed it. If west won, the sites differed for good. | `4edc535` | The sites differ in both cases | Fixed by `e457538`. If east wins, the judge still objects that the journal has an acknowledged write as refused. |

These cost only availability or an operator's time:

- With one keeper in a place, and the witness or the standby away, a crash of the writer's keeper and scribe together stopped writes until that place returned.
  After a power cut everywhere, writes waited for the witness. The manual says so, but this is less than N2 and N4 promise.
- After an upgrade with the old site down, no write opened until `failover --to WRITER --confirm-down OLD`. At `9ee5b8b`, neither the upgrade's steps nor `status` said so.
- A lost write that its own site later replaced or deleted unseen ended as a conflict that had no rival, as in 0.5.0. In the simulator, its line could stay open instead.

## What held

Every lab was small, with no Cassandra. Those below had one relay in each site, and all but the last had two shards. Three to six clients each owned some keys.
Half of their writes had idempotency keys and were resent, and 15% were deletes. Each record was checked for B4, W2, W7 and R2, and for both sites ending on each key's
last acknowledged write, a later unanswered one, or a listed conflict. None of the 5,311 writes and 33,276 reads broke one of these.

| Sequence | Commit | Writes | Reads |
| --- | --- | --- | --- |
| Seven switches, rolling restarts, cache restarts in a switch and with an auditor down, and a killed and a frozen relay. No write got 503 or 504. | `9ee5b8b` | 911 | 3,083 |
| Three upgrades of a lab that 0.5.0 had failed over with stalled rows: with a witness, without one, and with a replica down. Resends, a rejoin and a switch followed. | `9ee5b8b` | 2,113 | 10,956 |
| The switch of number 1, before and after its fix | `9ee5b8b`, `3473265` | 572 | 6,013 |
| Eleven restarts and crashes while the witness or the standby was away. Writes came back by themselves after nine. | `3473265` | 203 | 4,792 |
| A crash of the databases and the scribe behind a frozen relay, restores of the databases and the cache, a failover across a cut, restarts in a rejoin, and a power cut that emptied the witness | `03ee636` | 772 | 4,042 |
| Nine moves of the cache's name between two live servers, with a frozen web process, a dead auditor or scribe, or a switch | `791cc3e` | 740 | 4,390 |

In the simulator, 445 runs held back the confirmations of four committed writes across two to six moves, restores, restarts and resends. None had an offence. Only 24 of them ran
after writes got a basis. A table of 120 resends varied the kind of write, what came before it, and what followed at each site. It had no offence when the new site's
journal knew the first try, with or without a restart of its keeper. When that journal did not know it, the table showed numbers 4, 5 and 6.

Numbers 1, 3, 4 and 7 came from reading one condition and asking which case it left out. The drawn sequences found nothing.

## What was not tried

Labs of size `ha`, three keepers in a place, Cassandra, cells, adopted tables, uploads on a lab, and heavy load. An upgrade with a shard still unpromoted was attempted,
but the script killed a replica in place of a primary. Each lab sequence ran once at each commit, so a narrow race could have been missed.
