# Garage's fsync on a shared disk

## The problem

The standard load uploads 100 files a second, and removes about as many old versions. Each site's Garage takes all of them.
On one machine both share a disk with four PostgreSQL servers, two Cassandra nodes and three keepers, all of which sync.

Alone, with 16 KB objects:

| Garage's metadata | PUT/s |
| --- | --- |
| LMDB, `metadata_fsync` | about 200 on an idle disk, about 80 beside PostgreSQL |
| SQLite, `metadata_fsync` | 630 |
| LMDB, no `metadata_fsync` | 1,640 |

## What the setting means

From Garage's configuration reference. A PUT makes several commits.

| Engine | Off | On |
| --- | --- | --- |
| LMDB | `MDB_NOSYNC`: a power cut can corrupt it | `MDB_NOMETASYNC`: each commit syncs its data, and a power cut can undo the last commit |
| SQLite, in WAL mode | `synchronous = OFF`: a power cut can corrupt it | `synchronous = NORMAL`: syncs at checkpoints, and a power cut can undo the commits since |

So no setting makes one node's acknowledgement proof against a power cut. Garage relies on its replicas for that. Under
every setting, a killed process loses nothing.

## What was tried

`bench pause --switches 4 --apart-s 4 --pages 10000` at commit `de21a5d`, one run each, on a quiet machine with 32 threads.
`data_fsync` was on throughout. Garage had 4 threads in the first row and 32 in the rest.

| Garage's metadata | Cassandra's commit log | File upload, p50 and p99 | `switch` took | Garage's cores |
| --- | --- | --- | --- | --- |
| LMDB, on | `batch` | unfinished after 110 s | 12, 18 and 5 s | |
| LMDB, on | `group`, 4 ms | unfinished after 110 s | the first never ended | |
| SQLite, on | `batch` | 181 and 856 ms | 3.1 to 4.4 s | 2.4 |
| SQLite, on | `group`, 4 ms | 177 and 1,820 ms | 2.8 to 11.0 s | 2.5 |
| LMDB, off | `batch` | 147 and 621 ms | 2.1 to 4.3 s | 1.8 |
| LMDB, off | `group`, 4 ms | 142 and 686 ms | 1.5 to 3.1 s | 1.8 |

The guess that fewer syncs from Cassandra, or more threads, would leave LMDB enough room was wrong. LMDB has one writer,
which holds its lock while it syncs.

## The choice

A lab on one machine uses SQLite with `metadata_fsync`. It carries the load, and its files stay sound through a power cut.
None of that lab's faults drops unsynced writes. Turning the setting off is about 35 ms quicker for each upload, which is
not worth a store that can be corrupted.

A lab on many machines keeps LMDB with `metadata_fsync`, since it can lose power, and each Garage can have its own disk.
