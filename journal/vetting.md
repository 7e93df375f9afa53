# Vetting a store more than once

## Problem

A process checked a store's owner and shard once. Operators replace stores under running processes, so it served [the wrong shard's backup](bugs/k30-wrong-shards-backup.md),
and followed the other site into [half a schema](bugs/k26-pg-restore-at-standby.md).

## Options

Only the chosen ones were built, and none was timed.

| Option | Verdict |
| --- | --- |
| Tell operators to stop the harness during a restore | No promise holds by advice, and Patroni restores with nobody watching. |
| Check on each new connection | Needed, and not enough: a connection outlasts `pg_restore`. |
| Check in every statement | Exact, but every read would pay for catalog look-ups. |
| Make the triggers part of `life()` | The same cost, and it says nothing of the owner. |
| **Check on each new connection, every 5 s, and before each step that makes a database trusted** | Chosen. A restore begins a new life, in which the database serves nothing until it is admitted. So `record`, `install` and `subscribe` are the steps that must be exact. |

The check is one block of SQL that needs none of the harness's functions, since a dump may be of an older release or half restored. It asks for the three triggers and an index on each table,
which a restore makes last. A parallel restore has no such order, and the application's own tables may still be loading, so it also looks for a session named `pg_restore`. That counts only in a life
that has not been admitted, or restoring one of the application's tables would stop the site.

`pg_restore --clean` drops the triggers first, in the old life, while rows still stream. No vetting closes that moment. So `holds` also demands the head, and a second copy of the row moves it.

A bucket, Cassandra or a cache has no life to admit. A wrong one is used for up to 5 s. Reads check digests, so it can only look empty meanwhile.

Trying [every kind of backup](../tests/cli/test_restoring.py) showed two more faults. A connection that outlasted a restore had statements prepared for types that were gone, so one write on each was refused,
even much later. It is now dropped when the schema's object id changes. And the auditors made the publication again just after `pg_restore --clean` had dropped it, which made the restore exit 1.

Looking again also broke a test. A careless sync from the other site's bucket copies its record of its owner, and running processes then refused their own files. Now a bucket that has passed is not refused for
naming the deployment's other site, and the auditors write its record again.
