# Trying to break the fixes of the known losses

Somebody who wrote none of the fixes read each for sequences that break a promise, and tried those on labs of the unchanged programs. The machine was shared, at load averages of 30 to 100, so no time here is a measurement. [Another page](what-is-not-promised.md) judges the issues that were not fixed.

## The record of the redesigned commit

At each site, four threads wrote and one read through each of the guard, Django and the SQL gateway. A transaction moved an amount between two accounts, with a few accounts far busier than the rest, and logged each account's new count. A quarter ran at REPEATABLE READ, and three in ten inside a savepoint. Some also replaced a unique row, added 600 rows, or wrote a table that is left out.

Each client recorded what it sent and got back. The record was then held to these rules:

- Every acknowledged transaction is there, with the ids that its client saw. No refused one is, and none is there in part.
- Each account's counts run from 1 without a gap or a repeat, so no update was lost.
- No read saw part of a transaction, a commit that was later undone, or a row whose delete had been acknowledged.
- Both sites end alike, and `audit` agrees.

| Lab | Faults | Acknowledged | Unknown, and of those applied | Reads |
| --- | --- | --- | --- | --- |
| Small | 19: ended and cancelled backends, killed and frozen nodes and clients, a restore, a switch, five failovers | 2,014 | 137, 7 | 8,402 |
| Small | 10, at a round trip of 500 ms: one-way cuts, and crashes and a restore beneath frozen clients | 1,791 | 82, 41 | 9,500 |
| `ha` | 9: four takeovers under Patroni, spare scribes, a replica, both moves | 2,683 | 58, 7 | 7,411 |
| Small | 6: three forced failovers, two killed backends, added columns | 2,204 | 29, 14 | 5,630 |
| No witness | 6: three failovers, a switch, a crash, ended backends | 2,073 | 44, 26 | 9,591 |
| Small, as merged | 5, ending in a forced failover to a site that had been cut off | 1,840 | 54, 21 | 6,498 |
| Small, at 5ecfd9e8 | 7: two failovers, a switch, a crash, a restore, a scribe, ended backends | 1,017 | 60, 11 | 4,876 |

The first five ran on drafts of 8896b8fd. They and the last broke no rule. The sixth broke the third rule, as `--accept-missed-deletes` allows. The old site's reads during the cut showed commits that became conflicts, and the new site showed deleted rows for 17 s, until the rejoin had applied the deletes. Nothing refused was applied. Two more runs stopped early, on mistakes in the script.

The first run tested little of the new rule, since few transactions had their places when a fault came. The long round trip is what raised that. The load was light throughout, at 10 to 20 commits a second.

## What broke

Each but the last had a control that held, and each was tried again after its fix.

| Find | Now |
| --- | --- |
| A crash between a transaction's place and its commit applied its rows without its `CREATE FUNCTION`, `DROP TABLE` or `ALTER TYPE`. A migration was then recorded and never run. It showed only with the guard frozen too, since a live one withdraws first. | Fixed before it was merged |
| `guard.transaction` ran at READ COMMITTED on a connection that was set to REPEATABLE READ, and so lost an update. | Fixed before it was merged |
| Django's cache served a deleted row that a job had read at REPEATABLE READ, from a snapshot older than the table's token. | Fixed in b10e460c |
| The standby acknowledged a `setval` or a row's lock after `LOCK TABLE`, through every way in. | Fixed in a84b53d2 |
| The standby granted advisory locks to `guard.transaction`. | Fixed in d0c34d53 |
| After two labels of an enum had traded names at the writer, a failover served an owner and an admin both as `admin`. A column that was dropped and added again showed its old values. | Fixed in 06ce1190 |
| In Django, a string with a `COMMIT` gave its last result, and a pipeline raised `ValueError`. | Fixed in a84b53d2 |
| At the standby, a write at REPEATABLE READ could get 40001 in place of `WrongSite`. | Fixed before it was merged |

One more came from reading alone, and was mended: a large transaction took an unanswered call for its place as heard.

## What is left

- A failover applies an unanswered transaction's adopted rows, though its rows of a table that is left out may be at neither site. The runs had eight.
- On psycopg's own cursor in autocommit, `stream("INSERT ... RETURNING")` bypasses the guard, is refused, and raises nothing. psycopg 3.3.11 hides a deferred constraint's error in the same way, with no siteswitch.

## What held

- Transactions at REPEATABLE READ whose snapshot was older than `adopt`, or than one of five kinds of `ALTER TABLE`, got 40001 or changed no row.
- 79 ways to use a cursor in Django's autocommit stored the same rows as under the plain backend, except those that reach psycopg's connection past Django.
- A lab of 0.6.1 was killed amid commits, and this release started on its data, once in place and once through a failover. Each time it kept the 40 or so acknowledged transactions, and the few unanswered commits whole. We did not check that those were still open in the journal.
- A failover between two sites' swaps of columns served nothing, and named the way out.

## Changed tests

The changes to existing tests, checkers and the simulator were read, the longest only in part, up to 8e2e33e5. These were weaker:

| Change | Now |
| --- | --- |
| The simulator let all rows differ between the sites once any write had gone with the only whole database. | Narrowed in f7f5d63c |
| It excused a put in doubt for a reboot at any time of the run. | Narrowed in eca4b9aa |
| The gateway's probe no longer emptied a cache that had come from an old snapshot. | Put back in f80a5416 |
| The standby no longer lets one transaction read `pg_sequences` and write a table of its own. | On purpose |
| At the standby, the gateway takes a snapshot after `LOCK TABLE`, so the level cannot be set after it. | On purpose |
| A switch whose trial writes fail is held to 60 s, and not to its `--max-pause-s`. | On purpose |
| The simulator's rule that no transaction is applied without a place passes any row above some other's place. | Open |

## Not tried

- The record at a high rate, through a pooler, over TLS, with asyncpg, or with files beside the rows.
- Restores that lose a rule, code that races a plan, twin constraints, the fence of the application's cache, bars and dates, and old data. Those fixes were only read.
- The fixes of host names, waiting writes, parcels, switches and the console. This check only read some of them.
- A composite type whose attributes trade names.
