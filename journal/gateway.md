# A gateway for applications that know nothing of the harness

Every commit to an adopted table had to go through a Python library. After `adopt`, MediaWiki answered 500 to every page, and `psql` could not fix a row.

## Why a proxy

A throw-away trial compared three designs.

| Design | What the trial showed |
| --- | --- |
| The harness as a synchronous standby | It cannot refuse, since the wait comes after the local commit. A cancel, or `synchronous_commit = local`, gave success and kept the row. |
| A trigger that calls out | It has no step after the commit, so the client is told before the outcome is safe. No trigger fires on a SELECT, so a site that is cut off serves deleted rows. |
| **A proxy that stops each commit** | It carried psql, pgbench, Node, PHP, MediaWiki and Gitea, and lost nothing in a switch or a failover. |

## Decisions

**The guard's own commit runs on the client's connection.** `gateway/sql/transaction.py` is a `Driver` for `guard/transactions.py`, so the protocol exists once, and the simulator still covers it.

**The state machine is a coroutine that is stepped by hand.** A table of states would need one for each step of a commit, inside a string of statements, inside a pipeline. A task for each session would pay for a future and a turn of the loop at every wait.
The coroutine suspends only for more bytes or for an errand, such as a call to the journal, so it reads as straight code and imports no I/O.

**The server is asked whether a transaction wrote.** A prepared probe follows the client's statement in the same packet, and the client's Sync waits for its answer.
To parse each query took 450 us in the trial, and cannot see into a function. To replay a statement when the trigger refuses it would send rows twice and lose COPY's input.

**A missed commit is safe, and an imagined one is not.** The trigger refuses the first. The second would have the journal record a transaction that is still open. The trial overlooked this, and three rules now prevent it:

- A COMMIT counts only if all of it is well formed.
- What the gateway remembers of a name is undone if the Parse or Bind fails or is skipped.
- Before it guards an Execute, the gateway reads the portal's text from `pg_cursors`, since `DEALLOCATE` and `PREPARE` can give a name to another statement. Afterwards it insists on the tag `COMMIT`.

**Strings are cut as little as possible.** A wrong cut would turn a user's text into a statement. Only statements that control the transaction are cut out, and the runs between them go whole.
The scanner is our own, since it must follow the session's `standard_conforming_strings` and encoding. The server parses a whole string before it runs any of it. To copy that would take a Parse that always fails, which aborts an open
block and fills the server's log, so the manual states the difference.

**The trigger refuses a write at the standby,** for sessions that carry `siteswitch.gateway`. In the trial MediaWiki began to send "Success" before its COMMIT was refused. A probe after each statement would need no SQL,
but the rows of a RETURNING would have left by then. The library's sessions are as before, since Django's migrations write at the standby.

**A read check stands until the lease brings news.** To ask the database for each query cost over 570 us in the trial. A delete is acknowledged only once each holder of a lease has heard of it, so a counter of renewals is enough.
With the counter ignored, the test of a standby that has yet to apply a delete fails. The simulator has no adopted tables to read, so only that lab test covers the rule.

**Row names may have 1,024 bytes.** The old limit of 255 came from objects' names, and rows have no objects. A hash of a long key would lift the limit, but a delete travels as its name alone, so the standby could not find the row.

**A migration runs at the standby first, and its rows there are drafts.** The gateway cannot see where one of a tool's migrations begins, as the Django package can.

| Option | What goes wrong |
| --- | --- |
| The writer first, and the standby's changes undone at each commit, as for Django | The writer's rows have arrived, so an `INSERT` breaks a unique index, and the tool's own table says that it has run. With that table left out, a failover between the runs has the new writer convert the rows twice. |
| The standby first, undone at each commit | A later step misses the row that an earlier one inserted, or the version that it wrote. |
| Making the standby's writes do nothing | It needs a row trigger on every table, and an ORM fails when `RETURNING` gives no row. |
| Replaying the writer's DDL | A foreign key to a new table fails, since that is empty at the standby. DDL inside a `DO` cannot be told from the rest. |
| **The standby first, with its rows kept as drafts** | The tool sees an ordinary database. A failover between the runs leaves new definitions with the old version, which fails aloud. |

Only the last was built, and the others are reasoned. A draft is one more state of an unplaced row, so the read check, `status` and a switch's checks needed no change.
We first left it to the auditors to drop drafts after a failover. The report ran sooner, listed them, and advised `--give-up-on`, so the promotion now drops them, and places the writer's rows whose unique values they held.
A connection also made the read check, so a tool's second one was refused once its first had left a draft.
A session that is already open at the standby can read a draft until its next check, a quarter of a second later.

**The cache has a marker, and eras have no order.** We had planned one, so that a gateway which lags would empty nothing. But to empty a cache once more is harmless, and only to skip that is not, so equality is enough.
Each gateway compares the marker twice a second, which also catches a cache that comes back from an old snapshot.

**Rights are granted, and the SQL is unchanged.** The trial proposed to rewrite each `SET` clause and to stop reading the replication origin. Both are part of how a deadlock or a restore is handled, and PostgreSQL can grant either.
The trial missed `BYPASSRLS`: a table's owner is subject to a forced policy, and `adopt` would have copied only the rows that it could see.

## What the comparison with a plain server found

`tests/gateway/test_like_the_server.py` sends the same random messages to the server and to the gateway. 1,500 seeds of 25 batches now agree.

- We assumed that a Query after an Execute with no Sync commits both. PostgreSQL 18 keeps a single statement inside the pipeline's implicit block, so the gateway kept rows that the server rolled back. It now refuses that order.
- A simple query that ran as the unnamed statement left it behind if it failed, and a later Bind ran it again. It now has a name.
- PostgreSQL 18.6 itself crashed, also with no gateway, on an Execute of the unnamed portal after a Query had failed in a block. No driver sends that, and the test no longer does.

## Faults, each run once on a small lab at 80 ms

| Fault, under 14 writers on two gateways | Result | The other gateway's slowest commit |
| --- | --- | --- |
| None | | 0.23 s |
| SIGSTOP for 5 s, three times | 17 refused, and none of them kept | 3.3 s |
| SIGKILL | 12 unanswered: 9 kept and 3 not | 3.1 s |
| SIGTERM | 12 found their connections closed, and none was kept | 0.22 s |
| The scribes restarted, and then killed | No error | 1.6 s |

All 1,447 acknowledged rows were at both sites, which had the same rows.

Stock MediaWiki 1.39 went through `adopt --add-keys`, a switch, a failover and a rejoin under two editors. All 22 acknowledged edits were at both sites, each with its link to a title of 251 bytes, and the tables' checksums matched.
The median edit took 2.4 s, against 0.3 s before adoption. Four edits were refused and left no page. Two got 500 at the site that was cut off, and left their pages, with no links yet: an edit is about a dozen transactions.
node-postgres, postgres.js, JDBC 42.5 in four modes and `pg_dump` also worked.

## The drills

`tests/adoption/test_applications.py` takes each application through a migration by its own tool, a switch, a failover and a rejoin, on a lab whose harness is no superuser.
Under four editors MediaWiki acknowledged 141 of 146 saves. Gitea, which must start after a move, acknowledged 139 of 173 while nodes were paused at random. Each of those was then read at both sites.

## Cost

These are from a machine of 32 cores at a load of 30 to 90, so they are rough. Nothing has been tuned.

| CPU for one prepared autocommit read | us |
| --- | --- |
| A proxy on uvloop that only copies bytes: two reads and two writes (`gateway/bare.py`) | 22 |
| The same for the gateway's three of each, by proportion | 33 |
| The state machine alone, with warm caches (`gateway/replay.py`) | 20 |
| The gateway, about half of it in the kernel | 96 to 127 |
| The target | 50 |

In `bench gateway`, simple and extended reads took 159 and 170 us. A one-row commit took 2.8 ms of CPU, against a target of 2, and 201 ms in all, against the library's 207.
Three more runs, at loads of 26 to 57, gave 115 to 168 us for a prepared read. A commit took 3.0 ms of CPU, and 205, 190 and 193 ms against the library's 205, 190 and 197.

The third read and write are the Sync, which must wait for the probe. So the roofline of this design is about 33 us, and the target needs the Python below 17. What is left to try:
passing runs of plain messages as one slice; keeping the guard's statements prepared; and repeating the read check only when a renewal changes something, since each renewal now stops every session for one query.

## More cores, and rows in one piece

**`--workers`.** The first process accepts every client and deals them out in turn, over Unix sockets. We did not use `SO_REUSEPORT`, since its hash shares a pool's few connections unevenly, and it lets a second gateway take the port unnoticed.
A cancel arrives on a connection of its own, and so as a rule at another worker. That worker [asks the database](bugs/cancel-through-another-gateway.md) whether the session is committing.
The first also serves S3, whose uploads in parts must all reach one process. Four workers served [24,000 reads a second](real-applications.md#reads).

**One process.** In front of a plain server, with a stand-in for the guard, 8 clients of pgbench got 9,100 prepared, 9,300 simple and 9,700 extended reads a second, at 85 to 93 us of CPU each. That was one run of 3 s each, at a load of 54 on 32 cores. The target is 10,000 with the real guard.
The profile is flat: 179 calls for one read. Testing the kind of a reply once, in place of four times, gained nothing (30.6 us before and 30.7 after, with no sockets). Passing a run of rows as one reply took a result of 100 rows from 137 us to 63, and is kept.
One server round trip could be saved by sending `BEGIN`, a savepoint, a probe that fails if anything was written, and `COMMIT` behind each read. A wrong guess would log an error at the server. It was not built.
