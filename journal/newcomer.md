# Three tries as a new user

The first two were made by a model that had written none of the code and had read only the README and `docs/`, at `9cf6428`. It used a
new account that was not root, Debian 12's Python 3.11.2, a fresh clone and empty caches. The machine had 32 threads and was shared
(load average 25 to 110).

## The first hour

| Step | Result |
| --- | --- |
| `make demo`, with the install and the fetch | Every promise held. 2 min 58 s. |
| `make test WORKERS=1`, on six files | 95 passed, in 6 min. |
| The README's lab, line by line | Worked, once `pip` did. |
| A switch from the console, in Chromium | Done, with a pause of 0.08 s. |
| The runbook's emergency and return, with two stranded edits and a delete | All three reported; one restored, one conflict, one removed. |

| Stumble | Fix |
| --- | --- |
| Debian refuses the README's `pip install` outside a virtual environment. | The README uses `make install`. |
| The console's link opens on a certificate error that nothing had mentioned. | The README and `lab up` say so. |
| `git status` offered to commit `lab/`, with its keys and tokens. | A lab ignores its own folder. |
| Finished steps read "5 of 10" and "12 of 15", as if work had been left. | A wait sets its count when it ends. |
| Long step names pushed the times out of their column. | The time comes first. |
| Nothing said how long the demo and the tests take, or that tests skip without their programs. | The README does. |

## Adopting a new application

A shop of about 200 lines, on psycopg, boto3 and redis-py. It has four tables, with a serial and an identity column, a composite key,
cascades, an enum, arrays, JSON and a generated column. Receipts are in a folder of a bucket, and totals in a cache. Six threads place, pack and
erase orders, about 28 a second, and write down every answer. Its check compares both sites with that record, and with each other by digest.

Only the stores came from the lab (`--stores-only`). The configuration came from `init`, saved with a byte-order mark and CRLF. The
certificates came from the manual's commands, and nine nodes were run with `serve`, with no delay between them. Moving the shop to the guard took
one subclass of six short methods.

| Stage, under writes | What the check found |
| --- | --- |
| `check`, before any node ran | Only silent nodes and missing tables, as promised. |
| `adopt --observe`, with one parent table left out | Refused, naming the table. |
| Observing, while the old code gave way to the new | Each bypass was listed, and the counts stopped with the old code. **West served empty tables.** |
| `adopt`: 4,748 rows and 734 files | Both sites equal and right. A bare `UPDATE` and a `TRUNCATE` were refused. |
| A column with a random default and a new table, at east first | `status`, `check` and `switch` named the misfit. Equal after `adopt`. |
| A switch there and back | 12 `WrongSite`, nothing lost, no id given twice. |
| West's stores away for 5 s, east killed, a failover | 39 orders, 6 edits and 39 files lost, all in the report. No order was torn, and none came back. |
| `rejoin`, `audit` | 249 restored and no conflict. Both sites equal and right. |
| `adopt --remove`, and the old code again | Every row and file right. No trigger left, and sequences count by 1. |

**One wrong answer.** While tables were only observed, the writer alone knew of them. `status` said that a failover would lose nothing, a dry
run called west caught up, and `expect_read` passed at west, where all 917 orders were absent. A switch would have opened an empty shop.
The tests had checked a first copy that was stopped, and never one that had not begun. Observing now marks the standby's copy as unfinished.

| Stumble | Fix |
| --- | --- |
| `adopt --remove customers` was accepted, though the adopted `orders` refers to it. | It is refused. |
| A table that matched `[adopt]` and was never adopted left `check` clean. | `check` names it. |
| Before adoption, 85 erased orders failed the check. The shop's cache had left eviction to `View`, which has no token for a table until then. | The guard's page says so, and shows a key. |
| `init` names token files, and nothing said to make them. | The template does. |
| `init` does not make `/etc/siteswitch`, the command was not on the path, and the service's user could not have read the node's key. | The deployment page has the three commands. |
| The manual said to edit `[adopt]` in one of the lab's three files that have it. | It names all three. |

Left as they are: `status` shows a row for a store that is not configured, and says "not finished" for a moment after `adopt` has ended.

## What the same hour found in the tests

- The Django emergency drill failed once on a busy machine, and again when held to three cores. Reads that were under way as their site was
  killed answered 500. The middleware now answers 503 when a read loses its database or cache.
- Two SeaweedFS servers on different addresses joined each other. Its parts meet through sockets in `/tmp` that are named by port alone.

## A third try, away from the lab's defaults

At `25fda9b`, again by a model that had written none of the code. It ran as `nobody`, from a fresh clone with empty caches, with its labs in memory, on the
same busy machine. The demo passed in 2 min 6 s, and the README's lab worked line by line. So did the examples of the API, the guard, Lorewiki and Django, and the
runbook but for `abort` and the cases of a refused failover. The install as root and the long drills were not run.

The drills mostly use 80 ms, the names `east` and `west`, and the locked libraries. So this try changed those.

| Changed | Result |
| --- | --- |
| 250 ms between the sites | **`audit` could never finish**, and a first `check` or `explain` said that the other site did not answer. See below. At 500 ms audits and switches now work, but a first `check` or `explain` can still run out of time. |
| The oldest version of each direct dependency that `pyproject.toml` allows | The demo passed. |
| redis-py from 5.0.1 to 8.2.1, with 40 readers whose connection was killed 40 times | **Before 8.2, a `RuntimeError` of uvloop escaped**, once each on 7.1 and 8.0. Only 8.2 looks whether the transport is closing before it writes. The adapter now does. Raising the least version would have been shorter, but a Django site shares this library with its other packages. |
| Sites called `Zürich DC` and `ams-1`, a witness `3rd/site`, kinds such as `é'x` | Switches, a failover, the repair, an audit and the metrics all worked. |
| 51 awkward names, such as `=SUM(A1)`, `--json`, `..`, a line break and 63 emoji, each as a page and a file | Exact in redirects, `lagging`, both exports, search, conflicts and hooks, through a failover and its repair. The console ran none of them. A name with a NUL cannot be given as an argument. |

### The cache across the link

The cache's limit of 0.45 s is there so that a reader soon turns to the database. But `audit`, `check` and `explain` use the same adapter for the other site's nodes.
A connection's first read asks two questions of the node before it, and forgot their answers if it ran out of time. So above 225 ms it began again for ever. At 80 ms only the first
call failed, which was enough for the first `explain` after a rejoin to be wrong, and that is how we noticed. `check` had hidden the same thing by asking twice.

Asking both questions at once would only have moved the edge to 450 ms. The other site's nodes now get 5 s, since no reader waits for them. `check` and `explain` allow 15 s and
not 4, most of it to connect to Cassandra: at 250 ms their first runs took 6.4 and 10.7 s. The price is that `check` takes 15 s while a site is frozen.

### Other stumbles

| Stumble | Fix |
| --- | --- |
| With the writer and the witness back from a power cut, writes got 503, as the runbook says. But `status` called east the writer, so no alert would have paged. By reading, the same holds with every scribe dead. | The status has `takes_writes`, and `SiteswitchNoWriter` follows it. |
| By reading: `url = "west.example.org"` makes a relative `Location`, which names the page `west.example.org/pages/X` at the same site. | A `url` with no scheme is refused. |
| A `ca_file` with a comment that is not ASCII raised a `TypeError` for the cache. With an empty one, by `ssl`'s source, the machine's own authorities were trusted. A DER file's bytes were printed. | Other bytes are dropped, and a file with no certificate is refused. |
| A hook's missing program would have shown only after the failover that needed it. | `check` names it. |
| An order or an edit with a byte-order mark was refused, and so was `SITESWITCH_TOKEN` from a file with CRLF. | They are taken. |
| `report --state Open` printed the totals and then the API's own error. | The command lists the choices first. |
| `status` wrote "epoch 1,002", which `--expect-epoch` does not take. | No separator. |
| The inventory had a reader of its own, with bare messages, and took an empty host's name for `0.0.0.0`. | It shares the configuration's. |
| `lab up --stores-only` printed addresses that nothing served. | It does not. |

Left as they are: the lab reads `/proc` itself and not through psutil,
since it knows a process by its start in clock ticks, which no change of the wall clock moves.

### The adapters' changes since 0.2.0

We read the new cache client against redis-py 8.2.1's source, and `Busy` against the C++ driver's `on_error_response`: with the `fallthrough` policy, timeouts and
"overloaded" reach us as they are. The pulse's SQL was read without a source at hand. Nothing else was found.
