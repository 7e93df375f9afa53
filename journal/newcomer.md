# Four tries as a new user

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

## A fourth try: every command in the manual

At `be96a6c`, by a model that had written none of the code. It ran as `nobody`, from a fresh clone with empty caches, with its labs in memory, at load averages of up to 100.

| Page | What was run |
| --- | --- |
| README, Makefile | The lab, `make` with `help`, `install`, `demo` (1 min 43 s), `lint`, `format` and `lock`, and `make test` on `tests/model` |
| Runbook | Every section, at a terminal. That includes `abort`, a drain that times out, all three cases of a refused failover, a power cut everywhere and a database that went backwards. |
| Deployment | The install as root, in a private mount namespace with overlays on `/etc`, `/opt`, `/usr/local` and `/var`; a wheel and a `git+` URL. `init`'s file was filled in for a lab's stores, over TLS. |
| Its units | `systemctl enable` and `systemd-analyze verify`. Each `ExecStart` ran under the unit's user, environment and umask, on a read-only file system, through a restart of all nine nodes and a switch. |
| Monitoring | `promtool`; Prometheus against those nodes, with every target up and no alert; HAProxy through a switch |
| The guard, Lorewiki, commands, adapters, adoption, Django | Every example. The blocks for hooks and relays went through `check --offline`. Completion was tried in bash, and only printed for zsh and fish. |
| Storage | The four Garage commands and the `ALTER TABLE` |
| The lab | Every command, the Python example, and the inventory on nine loopback addresses with 3,000 pages |
| Drills | `long-partition`, `rolling-restart`, `starved-content`, `check`, and `random` with 2 seeds for 20. All passed. |
| Benchmarks | All 16, turned down, most to 100 writes a second and 1,000 pages. `scale` had ten loopback addresses. |
| The journal's scripts that the manual names | `compare.py` both ways, `deletes.py`, `audit_speed.py` and `buckets.py`; `levelling.py` for a minute; `keys.py` at 100,000 keys only |
| Simulation, model | 40 seeds for 1,000, `-v`, `-vv`, the fuzzer and the counterexample |

Not run: systemd itself, since the machine has none running, so `systemctl --now` and `restart` and the units' other protections are untried. Nor were `apt-get install`, the whole of `make test`,
`make drills`, `pg_basebackup`, `migrate --fake`, the Grafana import, or a hook for `bench scale` that drops traffic.

| Stumble | Fix |
| --- | --- |
| **The runbook said to replace the next keeper once all places answer.** With three keepers in a place, `status` listed it while one was wiped and stopped. It also counts one that is still copying. Following the page could leave most of a place's keepers empty. | It waits for `check`, which names each keeper that cannot vote. |
| The template's `sslrootcert` was in `/etc/siteswitch`, which only the harness's group may enter. PostgreSQL on the same machine could not subscribe. Opening the folder would have exposed the tokens and `secrets.env`, which were readable by all. | The stores' authority goes in `/etc/ssl`, and the install closes the other files. Run again, it passed `check` and a switch. |
| S3 under a private authority gave only "error sending request", and the advice to start the store. The template had no `ca_file` for it. | The template and `check`'s fix name it. The library has the cause only in its debugging text, which we do not parse. |
| The template's `render` is Lorewiki's, which the install leaves out. `check` did name it. | The template says to replace the kinds. |
| The install described three steps without their commands, and never gave the form of `secrets.env`. | It gives them. |
| The runbook said that a switch waits for the standby. With a store stalled, one that asks first is refused by its dry run. | The runbook says so, and that `--yes` waits. |
| It also said that a report is incomplete "until you `rejoin`". It keeps that mark. | It says so. |
| For a second or two after two places died, the dry run of a failover with `--confirm-down` said "up to 0 keys". | The dry run says that the report would be incomplete. |
| The guard's blocking example lacked three imports. | Added. |
| `bench scale`, with a hook whose `lag` did nothing, failed `complete_report` on 130 keys. They had arrived, but the checker takes a stall on trust. With `--lag-s 0` it passed. | The page says when to give that. |

The [limits of size](defaults.md#limits-of-size) all held again, under the same caps. No refusal took over 2.2 s, but for a transaction of a million rows, at 4.9 s with its `INSERT`. That
try was capped too, this time. After ten bodies of 32 MiB at once the switch took 15 s, and the largest process 359 MiB.
