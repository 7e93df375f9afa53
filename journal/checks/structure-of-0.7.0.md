# Did each change of 0.7.0 have one obvious place?

A review of `c762923b..800b846f` by a model that wrote none of the code. No lab ran.
It looked at which files each commit touched, at the outlines of 14 of the largest or most changed modules, and at the code behind each match of its searches. It read the writer, the applier and the armed failover's steps whole. It did not read all 18,000 added lines.

**Most changes had one place, and not all did.** Those to writes, to applying the journal and to the order of a move did. Those to adopted tables, to a store's abilities and to a guest site did not.

## Figures

They are of `src/siteswitch`, Python and SQL, by `git` and `grep`.

| | 0.6.1 | Now |
| --- | --- | --- |
| Lines | 60,200 | 73,300 |
| Python files over 400 lines | 9 | 18 |
| Files that call `tables()` | 28 | 30 |
| Names that are sought on a store by `getattr` or `hasattr`, roughly | 13 | 18 |
| Methods of `Rows` | 59 | 60 |
| Files that mention an earlier release, less the migrations | 36 | 46 |

After the renames, 173 commits changed the product. The median touched 2 packages, 126 touched at most 3, and 9 touched 7 or more. A squashed feature counts as one commit, so this measures habit as well as structure.

## What has one place

| Job | Place | Evidence |
| --- | --- | --- |
| The rules of one try of a write | `protocol/writing.py` | It has no I/O. `guard/write/waves.py` takes its steps. Forwarding large puts became a step, and not a second writer. |
| Applying the journal | `replication/applier.py` | The follower, the drain and the promotion are its subclasses, and it alone orders the steps. |
| The order of a move | `protocol/steps/` | The armed failover came later, and its order is a table of five rules. |
| Where a SQL statement ends | `adoption/connections/statements.py` | Django and the gateway share it. |
| What is installed on a machine | `deployment/` | Its files are links to those in `deploy/`, and not copies. |
| A new feature's rules | One module of `protocol/`: `arming`, `seats`, `levels`, `rest` | The modules that act on them mostly name that module in their first lines. |

The six contracts on imports hold. The product's longest function has 70 lines. No two functions have the same body, trivial ones apart.

## What had no one place

| Change | Spread | What would give it one |
| --- | --- | --- |
| A new site, with new keys and rolling upgrades (`9d1eec3b`) | 92 files in 20 packages, for three features in one commit. 33 files now speak of a guest. | Its rules are in `protocol/seats.py`, but many callers decide for themselves what a guest does. One function could say which duties a place has. |
| A transaction's safe intent (`8896b8fd`) | 49 files in 9 packages | The interface for adoption, which [was not built](../layout.md#what-it-costs). 18 files outside adoption, Django and the front ends import it, the applier among them. |
| The armed failover (`5c3b6967`) | 35 files in 9 packages | Each part is in its right layer, but under five names: `arming`, `armed`, `trigger`, `consent` and `forecast`. |
| Rest (`9cd637ba`) | 27 files in 13 packages | The pace has one place now. But each polling loop had to be changed, and a new loop can forget. |
| A quicker way to list or read a store | `skim_part`, `scan_part`, `list_tokens`, `sightings`, `get_nearest` and others are found by name | A typed interface for each. Today mypy passes a misspelt name, and the slow way is taken in silence. |

## Files that have more than one job

| File | Lines | Jobs |
| --- | --- | --- |
| `adoption/tables/database.py` | 637, from 525 | One class of 60 methods: installing, first copies, comparing layouts, generations and sequences. Split this one first. |
| `stores/postgres/rows.py` | 610, from 564 | 81 methods: revisions, losses, watermarks, garbage, scans and carried transactions |
| `replication/backlog.py` | 555, from 478 | The queue, looking, hedging, copying and giving up |
| `adoption/connections/transactions.py` | 447 | Telling asyncpg from psycopg, in four places, beside the steps of a commit |
| `controller/controller.py` | 412 | Starting and conducting operations, and answering a dozen queries |
| `guard/write/writes.py` | 412 | Retries and the deadline, the choice of how a put is made safe, and the answers to resends. Repairs still enter by the flag `for_clients`. |
| `scrub/bodies.py` | 347, from 159 | Judging one body, comparing names with a cursor, and reading every body |

## Written twice

A search for runs of six shared lines found 58 pairs in `src`. Of the first 40, none was logic: they are signatures, imports, constants, tables and migrations, which must stay as they were. A search for functions that share a third of their tokens found these.

| Logic | Places | Done |
| --- | --- | --- |
| Count the open findings | `operations/repair.py`, `early_repair.py` | Merged |
| A site's tables, or a refusal | `adoption/command/job.py`, `files.py` | Merged |
| The note of a give-up that removed its key | Written in three places, and compared by `adopt` | Named `KEY_REMOVED`. `Ending.note` had said that no decision reads it. It should become a reason code, which needs a migration. |
| Open a site and a guard for a gateway | `frontends/gateway/process.py`, `migrating.py` | Left. They differ in their guard and their wait, and only a lab runs them. |
| Drop work that nobody asks about | `recovery/drain.py`, `worker.py` | Left. Only the drain's also drops it when cancelled. |
| Render, and survive the application's exception | `recovery/repair/means.py`, `replication/rendering.py` | Left. Their log lines differ. |
| Group items by their key's cell | Seven loops, and `Stores` has an eighth | Left. Each is three lines, and some are on the read path. |
| Call S3 | obstore, aiohttp with botocore, and `stores/s3/small.py` | Left. A merge needs measurements. |

## What was deleted

vulture, and searches for unread fields, parameters that no caller passes and SQL functions that nothing names, found little: one method, three fields, three parameters, a constant and a logger. They are gone. Every other name that was flagged is a framework's hook, a member of a message or a reply, or used by tests or the lab.
The product reads every field of the settings but `options`, which is for another package's adapter. Searches by name miss a dead method that shares its name with a live one.

## Links and wording

None of the 2,031 relative links in the Markdown files was broken, anchors included. Four paths in comments named files that had moved, and are mended.
