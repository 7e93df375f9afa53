# A shard under Patroni that erased its last copy

## The problem

On `ha`, kill a primary, start it again, and wipe the new primary 14 s later. The site then had no database, for good. Two things combined.

- We had Patroni copy a crashed primary afresh, since [a rewind fails on an old disk](write-gaps.md). Patroni removes the data directory first, and copies afterwards.
- In synchronous mode Patroni promotes only the last leader or its synchronous replica. So even a whole copy would have stayed a replica.

## Options

| Option | Verdict |
| --- | --- |
| `synchronous_mode_strict` | The old copy would lack nothing, but no write is taken while either node is away. Not tried. |
| `use_pg_rewind` | It fails on a restored disk, and a node cannot start while it is half rewound. It leaves the second cause. Not tried again. |
| Start an empty cluster, and let the harness refill it | It loses every table that is not adopted, and more writes. It stays the last resort, for when both disks are gone. |
| A replica method of our own, with `data_dir` as a symbolic link | Chosen. |

Patroni 4.1's `remove_data_directory` only unlinks a symbolic link. [The script](../src/siteswitch_lab/servers/patroni-clone.sh) then copies into a new folder, and removes the old one last.
It is marked `no_leader`, so Patroni also calls it when there is nobody to copy. A node that has an old copy then links it again. A node that has nothing
knows that its peer's copy is the last, and asks Patroni to promote that. The writes that the lost primary took alone are gone from the site, and
the harness treats the shard as any database that has gone backwards.

With three nodes, an empty one cannot know that a silent third has nothing better. So the script is for two.

## What we got wrong

- An idle primary that is killed has not diverged, and simply follows. The test first freezes the process that sends its log, and writes a little.
- Our first test wrote 50 MB instead. On a whole lab, Patroni then refused to promote the synchronous replica, which lacked no commit, because of `maximum_lag_on_failover` (1 MB), and
  the shard waited until the old primary came back. We left that setting, since it also keeps an old disk from being promoted.
- A former primary may have fetched the new timeline's history before Patroni saw that it had diverged. PostgreSQL does not start with a later timeline that it has
  left behind, so the script removes that file. We reasoned this from PostgreSQL's rule, and did not run the test without it.

## Result

On a whole `ha` lab, in memory, the new primary was wiped as soon as the old one had unlinked its data. The site took writes again 4.5 s after the wiped node was started, served the
five pages that we read, and then switched. That is one run.
