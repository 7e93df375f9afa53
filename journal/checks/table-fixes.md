# An independent check of nine fixes to tables and gateways

It checked bc301c21 on small labs, one at a time, beside a busy CI. It ran 18272c12 too, to tell which finds are new.

## What ran

- 33 schemas with generated columns, checks, migrations and bulk writes, compared at both sites. 31 passed. The first 23 also ran on 18272c12, where four with lapsed checks stopped the standby.
- One upgrade from 18272c12. A table with a `NOT VALID` check refused a switch until `adopt` ran, as its bug's page says.
- Ten cases of missed transactions, through an incomplete failover and a rejoin. The sites agreed in all.
- 30 errors of class 42 at three addresses, each passed on. 24 commits beside four runs of `VACUUM FULL`, none refused.
- One `setval` after `SET ROLE`, kept through a failover.
- Six runs of `adopt --remove` on 14 objects, with no false clash.

## Finds

| Find | New? | Runs |
| --- | --- | --- |
| While the application's cache answers `BUSY`, the gateway refuses SQL and fails `/writable`, though the cache was emptied already. | With 80628f21 | 50 refusals in two scripts of 9 s; none before, or in the control |
| A missed transaction that no longer fits deletes rows and inserts them with the same values. They leave both sites, as conflicts. | With c36654b5 | 2 of 2 |
| Two generated columns share a replaced function. Computing one again makes the other differ at the standby, which lists the row. | With 49f8cadb; the update was refused before | 2 of 2 |
| After `SET EXPRESSION` has made a generated value equal at both sites, it is still listed as different 7 s later. | With 49f8cadb | 2 of 2 |
| A role that has nothing to do with adopted tables refuses a switch by its memberships, as the manual says. | With e073c696 | 2 of 2 |
| With a row whose check has lapsed, a migration that adds a column with a default and a table stops `adopt`, a switch and the standby's SQL. | No | 1 on each commit; the control passes |
| A switch succeeds though the application's role is `NOLOGIN` at the other site. | No | 2 of 2 |
| A switch straight after `adopt` says that the newly adopted table stayed behind. | No | 3 of 4, with empty tables and no control |

## Leads left

- Once, a repeated `adopt --remove` wrote over headers that old code had replaced, after a newer put through the gateway, and named no clash.
- An update of another column beside a domain's lapsed value gets 22000.
- Commits of 1,000 to 5,000 rows with a generated column took about twice as long as before. These are single runs under unequal load.
- Not tried: errors of class 42 beside an unsafe commit, and a lapsed check beside a long reader.
