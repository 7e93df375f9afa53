# Stock Synapse and Wagtail, and what a commit costs

## The problem

The gateway had been rebuilt so that a read waits for no commit, and so that REPEATABLE READ, `TRUNCATE` and loose sequences work. But neither application had been through a move since, and three targets had never been measured.

| At 80 ms | Target | Measured |
| --- | --- | --- |
| A read beside 200 commits a second | No second query, and no round trip | Met |
| A page beside them, over plain PostgreSQL's | 1.5 times | **About 2 times** |
| One gateway process's reads a second | 10,000 | **7,600**, and 24,000 with four workers |
| Commits a second on one database | 2,000 | **About 600** |

Times are from 32 AMD EPYC threads with nothing else running, unless they are said to be from a busy machine.

## The drills

`pytest -m long tests/adoption/test_applications.py` takes each through `adopt`, its own migration tool at both sites, a switch, a failover, a rejoin and a second switch, under four editors. Then it reads every acknowledged save at both sites, and compares every table.

| | Tables | Saves acknowledged | Of tries | Missing afterwards |
| --- | --- | --- | --- | --- |
| Synapse 1.167.1, before the changes below | 177 | 132 | 276 | 0 |
| Synapse, after them | 177 | 131 | 351 | 0 |
| Wagtail 8.1.1 | 53 | 144 | 155 | 0 |

All three passed at the first try, on a busy machine. Synapse keeps rows in its memory, so it runs as a job, and starts afresh after each move. Nearly all its failed tries found no server while it started. Neither migration tool had a new migration to run.

## A page and a save

`python journal/gateway/pages.py` times one client, on the database itself and then through one gateway process. The busy writer makes 196 to 199 commits a second to another table, by the same way.
Each figure is a median in ms, of 60 pages or 7 saves. The three rounds share one lab, and three labs ran side by side.

| | Plain, idle | Gateway, idle | Plain, busy | Gateway, busy | Busy, over plain |
| --- | --- | --- | --- | --- | --- |
| Wagtail's public page | 19.3 | 29.1 | 17.3, 17.4, 19.8 | 33.1, 34.5, 34.3 | 2.0 |
| Wagtail's publish | 141 | 356 | 127, 125, 141 | 405, 423, 401 | 3.2 |
| Synapse's last ten messages | 15.4 | 22.1 | 14.7, 14.3, 14.7 | 27.6, 31.6, 29.8 | 2.0 |
| Synapse's send | 63 | 1,992 | 60, 52, 54 | 2,215, 2,219, 2,289 | 41 |
| The same, with every read confined | 65 | 3,229 | 56, 54, 55 | 3,600, 3,635, 4,062 | 66 |

In 0.6.1 a Wagtail page took 406 ms beside 20 commits a second, and a publish 7.4 s. That was on a busy machine.

**Why a page misses.** When idle it takes 1.4 to 1.5 times as long, for the hop through a Python process that each query makes. The writer adds a third. Two causes are known, and we did not separate them.

- Its commits take about half of the gateway's core, so a query often waits its turn.
- Each renewal of the lease stops every session for one read check. That query grows with the tables: on a busy machine it took 1.4 ms with one, 2.7 ms with 54 and 7 ms with 177.

We had guessed that the first was nearly all. But with four workers a lone read beside the commits was no faster, in one run. To let reads pass while a renewal that brought no news is checked would change a safeguard, and was not built.

**Why Synapse's send takes 2 s.** It is many transactions, one after another: it takes a lock in a table, notes a state group, stores the event, releases both, and runs updates that match no row. Its background work needs the same five connections.
In the server's log, under four editors, three batches of messages came with about 60 writing transactions. Each must reach the other site before it is acknowledged, and on that busy machine took about 120 ms or more.
No design that loses no acknowledged commit can do much better at this distance. An application whose request is one transaction pays once, and this sort wants its sites close together.

### REPEATABLE READ

This was the largest gap that was ours to close. A snapshot hides an index that is newer than itself, but the planner still evaluates that index's constants, with the rights of whoever reads. So every read by the harness at that level was confined.
A confined read makes a schema, a view and a function. With 177 tables that took 57 ms on a busy machine, twice for each table in each commit.

| Option | Verdict |
| --- | --- |
| Every definition updates one row, which a snapshot can find replaced | Definitions would wait for each other, and fail at that level. |
| A sequence holds the highest transaction that has defined anything | It needs a lock, a rule for restored dumps, and one for the confined reads' own definitions. One old open transaction would keep everyone slow. |
| Keep one confined function for each owner | The owner could alter it. |
| **The guard looks at the catalog on its own connection** | Chosen. It costs three small queries, and only at that level. |

The transaction's locks keep the catalog still from before that look. Our first design trusted a table if neither the snapshot nor the fresh look found code. But a transaction can itself use a function that is newer than its snapshot, and then each sees only half. So one that has defined anything stays confined.
By itself this took a send from 3.6 s to 2.2 s. We had expected 0.5 s, since we had counted only the transactions that Synapse's log ascribes to the request.

Three quarters of a confined read went to the event trigger that looks for exposed schemas, which ran at each of three `GRANT`s. The schema is now opened only by the last. That was not timed.

## Commits a second

`siteswitch bench commits` commits one row at a time through the gateways, across a switch and the writer's death. Each change appends a word to its row and returns the row, so each answer shows a history that both sites must end by continuing.
Its checker does not ask which site acknowledged, and there are no reads. All nine runs passed, each with `--seconds 4`.

| Three runs each | `--rate 2000`, before | `--rate 2000`, after | `--rate 500`, after |
| --- | --- | --- | --- |
| Clients | 320 | 320 | 80 |
| Commits a second at first | 317, 445, 335 | 603, 625, 637 | 501, 496, 497 |
| After the switch | 246, 303, 324 | 518, 449, 578 | 576, 555, 559 |
| After the failover | 408, 440, 451 | 585, 606, 689 | 536, 521, 543 |
| Throughout, with the moves | 280, 325, 300 | 475, 483, 542 | 468, 456, 471 |
| The median at first, ms | 759, 667, 808 | 416, 421, 410 | 125, 125, 120 |
| The p99 at first, ms | 6,624, 3,656, 4,670 | 3,332, 2,195, 2,861 | 276, 276, 274 |
| The switch's gap, s | 1.31, 1.49, 1.46 | 1.06, 1.26, 1.32 | 1.03, 1.41, 1.06 |
| The failover's gap, s | 1.22, 1.39, 1.35 | 1.33, 1.25, 1.15 | 0.75, 0.76, 0.70 |
| The writer's database, ms of CPU a commit | 54, 45, 46 | 32, 30, 28 | 17, 17, 16 |

A client makes up for a second of lost time, which is why 500 is passed after a move. At that rate a commit also costs the gateway 2.6 ms, the journal and the auditors 2.9, and the standby's database 1.1.

**The one change** between before and after is that a commit reads `pg_locks` once, and not twice. Its locks are the only record of what a transaction has touched that it cannot forge. But that view lists every session's locks, and each commit holds about 90 for its round trip. So a commit's cost grows with the number in flight.

**Why it misses.** 2,000 a second means at least 200 in flight. The remaining scan then costs about as much as all the rest, and more clients only make it worse.
Even with no scan, we estimate the rest at 12 ms, so 2,000 would need 24 cores of the database and 5 of gateways. Its profile is flat: over 100 calls of PL/pgSQL functions, of which the largest are the table's description, 9%, and adding the revisions, 6%. Reaching 2,000 needs these, of which none was built:

- One scan for a whole batch of commits, on the guard's connection. Or fewer locks, by making the checks in a subtransaction that is rolled back.
- A table's description and its SQL kept until an event trigger says that they have changed, where now each commit makes them from the catalog.
- The rows read once, where now they are read for the journal and again for the revisions.

A row is locked for its commit's round trip, so no row takes more than about 10 commits a second. That is why the load's skew is only 0.5.

## Reads

`siteswitch bench gateway --files 0 --seconds 3`, in turn with 0.6.1, which was given the same benchmark:

| Three runs each | 0.6.1 | `7eae2b5b` |
| --- | --- | --- |
| Prepared reads a second | 3,860, 4,040, 4,154 | 7,597, 7,575, 7,588 |
| The gateway's CPU for each, us | 255, 245, 237 | 128, 128, 129 |
| A lone read from the database itself, ms | 0.16, 0.18, 0.17 | 0.16, 0.17, 0.15 |
| Through the gateway | 0.98, 1.09, 1.05 | 0.52, 0.60, 0.54 |
| Beside commits to the same rows | 85.6, 81.5, 85.5 | 0.99, 0.89, 0.93 |
| Of those, the share that took over 20 ms | All | None of 9,560 |
| The commits a second, of 200 asked for, from their sessions' start | 186, 189, 187 | 190, 191, 196 |

The read path has not changed since [the earlier figures](timings-of-0.7.0.md). On another machine of the same kind, the rate was 7,021, 5,690 and 7,109, with the time to log in included.
There, one run with `--workers 4 --clients 20` gave 24,153 reads a second, and 1.10 ms for a lone read beside the commits.

**Why one process misses 10,000.** That needs 100 us. With a stand-in for the guard, on a busy machine, a read took 49 us in Python and 53 in the kernel. The kernel's part is three reads and three writes of sockets, since the Sync must wait for the probe.
Only dropping that third exchange could give enough, and we found no good way. These are reasoned.

| Option | Why not |
| --- | --- |
| Send `BEGIN`, a savepoint, a probe that fails on a write, and `COMMIT` behind each `SELECT` | It adds three statements to the database's work, and nine replies to the gateway's. A wrong guess logs an error. A gateway gets more cores by `--workers`, and a database does not. |
| Run each `SELECT` read-only, and again if that fails | A function that catches the error would give another answer. |
| Answer at once, and send the Sync with the next request | An idle session would keep its locks and its snapshot. |

## The workers' metrics

`/metrics` asks each worker for its page, and gives each series a label `worker`. We did not add them up: a worker that is too busy to answer would make a counter fall, which Prometheus takes for a restart.
