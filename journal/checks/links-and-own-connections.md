# A check of lost links, resends and a program's own connections

An independent check read the newest changes to these, and tried them on small labs with default settings and no Cassandra.

## Finds

1. **A page was served with another user's file** (703028fd, one run). It listed the first of two lost uploads, and the rejoin made the second a conflict. With one upload it answered 503. It is fixed by 102c6a03, and passed one run at 90ac1626.
2. **A program's own connection read a deleted row at a deposed primary** (5afeea61). The replica was promoted by hand, so nothing demoted the old primary.
   - In two runs of two: a blocking guard whose first call followed the takeover, a `transaction` block with no earlier `expect_read`, and a block that raised.
   - In one run of one: a block whose last `expect_read` came before the takeover. It compares the connection with the server that it remembers.
   - `expect_read(connection)` refused both times. `expect_read()` ended the connection in a process that had called it before.
3. **Seven commits that raced a `VACUUM FULL` of the database got 42501,** not `Unavailable` (5afeea61, one run, not compared with older code). By the code, a proof depends on `life()`, which the vacuum changes.

## What else ran

Random puts, deletes, conditions and resends went to 60 or 90 pairs of a file and its page, with one client for each pair.

| Commit | Faults | Writes and resends | Reads |
| --- | --- | --- | --- |
| 703028fd | Three failovers, with rejoins, choices and a give-up | 1,303 | 3,072 |
| 703028fd | Four failovers, one just after choices and one once replays showed; a restored database; an emptied blob store | 1,758 | 5,767 |
| 90ac1626 | A site cut off and killed with writes in flight | 458 | 602 |
| 90ac1626 | An incomplete failover | 383 | 600 |

They showed no bug, but the checker raised false alarms. In the second it flagged 503s just after the stores' faults, which were excused, and older answers for keys that had answered 503 until a give-up. In the third it did not know the version of a kept put that had got no answer.
One more run left its link cut, so neither it nor the next two gave a verdict.

A run that damaged parcel files lost none of 100 uploads. It found only two files to damage, so it says little.

## Leads left

- Not run: a thin link, a doubted row, a give-up's tombstone after collection, marked reads after a switch, the changes to Django, and any takeover under Patroni.
- The retry of a refused put, and the resend of a lost put that another replaced, had no trial of their own.
