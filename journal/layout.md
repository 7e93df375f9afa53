# One room for each job

## The problem

Adoption had 9,250 lines in ten packages, and `guard/` was 41 flat files. `stores/` held rules beside its adapters, such as whether a key is lost.
A newcomer could tell where a keeper's change belongs, but not one to an adopted table.

## What moved

These were bare renames, in one commit. The first 400 characters of all 17,832 lines that seeds 0 to 7 trace were the same before and after.

| Package | Now has |
| --- | --- |
| `adoption/` | `command/`, `tables/` with its SQL, `buckets/`, `connections/` and `following/` |
| `guard/` | `read/` and `write/` |
| `frontends/` | `http/` and `gateway/`. `siteswitch.guard.http` keeps the names that the manual shows. |
| `stores/` | A folder for each adapter. The rules for lost and whole keys went to `site/`. |
| `operations/` | `status/` apart |

## What stayed, and why

- **`django/`** was to join `frontends/`. But settings name its modules, and Django writes a storage's module into an application's migrations. A second set of modules that only pass names on would have been two places for one thing.
- **`protocol/`** keeps adoption's pure rules, and the scribe its own part in a transaction.
- **`stores/adopted_bucket.py`** is an adapter, and the blob store uses it too.

## What it costs

The guard and `adoption/connections` import each other, and so do the PostgreSQL adapter and `adoption/tables`. They always did, inside one package. Each of the two now imports its partner first, so any module can be a program's first import.
An interface for adoption, which the simulator implements, would end both cycles. Until then only `adoption/command` is a layer, and the linter follows imports through the rest.

## What went wrong

The script that rewrote the imports also rewrote `siteswitch.gateway`, which is the name of a setting in PostgreSQL too. The triggers then took the gateway's sessions for any other.
Types, the linter and the seeds could not see that, and it was on main for a quarter of an hour. A rename should rewrite import statements, and list every string that it would change.
