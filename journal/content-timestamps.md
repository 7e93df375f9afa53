# Ordering writes to one body in Cassandra

A body never changes, but three things can happen to it, at either site and in any order: a put, a removal, and a repair that
replaces a corrupt or removed copy. Hints can deliver any of them hours late. A removal must beat a late put, a repair must beat
a removal, and a later removal must beat that repair.

| Option | Why not |
| --- | --- |
| The driver's clock | A skewed machine's put outlives the delete. |
| The version as the timestamp | All three writes have the same version. |
| Three fixed ranks | A repaired body could never be removed. |
| A live "removed" row that counts generations | It stays for good, one for every superseded revision. It also cannot see a `DELETE` typed by hand. |
| **A put writes at 1. A removal writes at the next power of two. A repair climbs until it reads its own write back.** | Chosen. |

CQL cannot read a tombstone's timestamp, hence the climbing. Powers of two reach a wall-clock tombstone in about 40 tries, and
leave room for about 50 rounds of removal and repair of one body. The price is one batched read before each batch of removals.

Bodies are cut into parts of 256 KiB, with part 0 written last. A 20 MiB body then needs no change to Cassandra's limits.

## Checking many bodies

A failover hashes the bytes that are really stored, 50 bodies to a query and 16 queries at once. With 60,000 bodies of 2.5 KB, on a
shared 32-core machine:

| Cluster | Machine's load | Three runs in a row |
| --- | --- | --- |
| One node in each site | 19 | 1.99, 0.68, 0.63 s |
| Three in each site | 110 to 116 | 6.69, 3.40, 2.88 s |

The second row misses the aim of 2 s. It was not repeated on a quiet machine.
