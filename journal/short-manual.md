# A manual that a newcomer can read

## Problem

`docs/*.md` had 30,900 words by `wc -w`, and about 40 private terms, half of which Concepts did not define. Each fixed
corner had become a sentence, and each page had then been squeezed to stay short. That gave sentences such as "The lines
of those in flight that the old site never committed stay open until `--give-up-on`". The aim was 16,000 words and 15
terms.

## Options

| Option | Words | Verdict |
| --- | --- | --- |
| Squeeze the sentences further | Not tried | That is how the riddles arose. |
| Move the reference pages into `development/` | Not tried | It would meet the count, and leave a user with the same reading in a worse place. |
| Drop the limits that few will meet | Not tried | Each limit that goes makes a promise grow. |
| **Rewrite each page from its reader's task, and leave to the program what it already says** | 27,000 | Chosen. It misses the aim by 11,000. |

We first guessed 20,000 for the last. But the old text was already denser than English can be read, so a plain sentence
was often longer than the one that it replaced. Only whole facts could go, and only those that an error or `--help`
gives, or that two pages gave. What remains is about 200 promises, their limits, and every setting, command, metric and alert. The changelog went from 7,100 words to 3,100.

The measure that matters more is what one reader needs. The README, Concepts and the runbook are 4,800 words, where they were 5,000, and are
enough to move a site and to handle an emergency. An application's author reads Adoption and one of three other pages.

Concepts now defines 15 terms. Intent, parcel, safe, forwarded, rival, void, withheld, seal, promotion and scrubber left
the manual for [the internals' list](../docs/development/internals.md#terms). "The harness" became "siteswitch", though
messages still say it.

## What the program says in the manual's place

We listed every message in `src/siteswitch`, and cut a corner case only if one of them gives both the cause and the next
step.

| Corner case | Where it is said |
| --- | --- |
| A conflict whose row or body both sites have lost; two choices that overlap | `operations/conflicts.py`, `operations/claims.py` |
| A restore that leaves a table without a constraint, drops a table that others cascade to, or lies over upgraded tables | `rules.sql`, `watching.sql`, `vetting.sql` |
| A file that both the guard and old code wrote; archived objects; names and headers that `--remove` cannot write back | `adoption/command/first_copy.py`, `give_back.py` |
| A generated column that differs between the sites, or whose function is replaced | `generated.sql` |
| A column that takes another's name; `TRUNCATE` during the first copy; a broken foreign key | `lineage.sql`, `truncating.sql`, `adoption/command/tables.py` |
| Which rights of a role must match; a named table that is not adopted yet | `protocol/layouts.py` |
| A row written while a migration runs; a squashed migration that the other site ran in part | `django/migrating.py` |
| An abort after a completion that got 504; a cache URL with a namespace | `gateway/s3/uploads.py`, `config/cache_urls.py` |
| Why `lagging` is incomplete; a shard listed in another position; PostgreSQL 16 with a subscription | `controller/lagging.py`, `vetting.sql`, `problems.sql` |
| Each option's range and default | `--help` |
| The fields of each command's JSON | `/openapi.json` |

## Details that only this page now gives

None of these asks anything of a user.

- If two sites have both gone on alone, one that was stopped before it was told beats one that kept running. If both had
  been stopped, either may win.
- If a second failover loses the rollback that a give-up wrote, and the newer body has come back, `rejoin` lists the
  rollback as a conflict. If it loses replays, the next repair repeats them only on unchanged keys.
- A put that was resent to a release up to 0.6.0 can also show as a `resurrected` conflict.
- Missed transactions are all replayed as one if no keeper remembers where each ended. `--keep stranded` carries out
  `ON DELETE CASCADE` and `SET NULL` only for a foreign key to the primary key.
- In Django's cache, a `delete` or `clear` that is repeated at the commit also voids what `add` has stored after a
  query, though the request that added it with no miss still finds it. A request that deletes what it has itself added
  is taken to be releasing a lock, and spares the next holder's.
- With the default drain timeout, a switch accepts a pause of 3 s after about a minute, and of 10 s after two.
- With `--workers`, the gateway's processes share the SQL port and end together, and the first serves the other ports.

The changelog's lists of fixes are in [changes-by-release](changes-by-release.md), and the causes of the missed figures
for one failing machine are in [failing-nodes](failing-nodes.md#the-misses).

## What the rewrite found

- The runbook's steps for a rebuilt site ended in an `audit` that needs attention whenever tables are adopted. The
  missing steps were in a table on another page.
- An independent reading of old against new found that shortening had made three sentences untrue, and had dropped one promise: that nothing is given up
  without an operator's word. It also found two old sentences that promised too much, since they hold only for a failover whose report is complete.
- Following the runbook on a lab showed that `status` gives the wrong advice after a power cut everywhere if one place stays down.
- The changelog said of 0.6.0 and 0.6.1 that later upgrades need not stop the site, which was untrue of both.
