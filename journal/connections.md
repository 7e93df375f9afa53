# What a process opens, among forty cells

A cell's processes mostly call its own stores. But a page lists files of any cell, so every guard calls every shard now and then, and whatever it opened for that it kept.

## PostgreSQL

Each process could keep six connections to a shard's rows, and six to its casebook. With 120 guards and 40 auditors that is up to 1,900 at each primary after a stall, of about 5.6 MB each.

| Option | Verdict |
| --- | --- |
| A pooler | One more server to run and to fail. Our statements are prepared, and each connection is vetted. |
| Close idle connections | A guard calls each shard every few seconds, so it would either keep them or pay for a login each time. A scribe would meet a switch with none. |
| Ask the file's own cell | Fewest connections, but a new call between guards, with its own failures. |
| **One connection to a shard that is called under 10 times a second** | It needs no knowledge of whose cell is whose, which changes as auditors die. A stall raises no rate, so it opens none. |

Up to four shards nothing changes. A guard's own shard always gets six, or a commit that waits for a lost replica would hold up its reads.

[count.py](connections/count.py) runs 13 cells, the fewest that get one connection, with a guard and an auditor each. It freezes the primaries for 4 s under load, and then switches twice.
We had expected one connection from each process of another cell, and found two: each had read the casebook once, and kept that connection for good. Where connections are scarce, reads of the casebook now use the rows'.
The busiest primary had 69, with the stall adding 3. We have not counted since that change. At 40 cells it should give about 190: 117 guards, 39 auditors, and 35 of the cell's own and the centre's.

## Cassandra

Each process asked every host about its commit log every 2.5 s, and sent each body to its own host. With 40 hosts that took 78 threads, 741 descriptors and 90 MiB.
It now keeps to three hosts, drawn at random, and closes a session with any other after a minute without use. A request tries at most four hosts that have not already failed.

- A put or a lone read now usually takes one more hop inside Cassandra. We have not measured that. A fill that fetches over 10,000 bodies still goes by the ring.
- With more than three hosts, one that does not sync its log stops only the writes of the processes that use it. `check` and `status` still name it.

The small-object client of S3 closes a connection that it has not needed for 30 s, when it next uses that node.

## The hottest key

The balancer spread each key with over 500 reads a second over all 120 processes, each of which asks that key's cache node up to 100 times a second. These figures are computed from the keys' hashes, for 400,000 reads a second at Zipf 1.0.

| A hot key goes to | Calls a second to the hottest node | Calls between cells, in the site | The busiest cell's reads, beyond 10,000 |
| --- | --- | --- | --- |
| Every process | 10,800 | 71,000 | 500 |
| One more cell for each 500 reads a second | 4,200 | 15,700 | 2,100 |
| **One more for each 1,000** | 2,200 | 7,000 | 3,500 |

On a tunnelled network one such call costs as much as about ten held reads, so the uneven load is the lesser cost. The balancer adds a random number below the key's spread to its hash, which leads to the following cells.
