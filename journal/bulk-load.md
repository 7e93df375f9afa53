# Loading the lab

The target is 100,000 pages and 100,000 files in both sites, ready in under 2 minutes and 12 GiB.

Writing them through Lorewiki would fill the journal with 200,000 intents and send every byte over the link. Writing each
store's files directly would copy the adapters' formats into the lab. So up to eight processes call the product's own
adapters at both sites, bodies before rows, and set the watermarks last: a load that dies leaves a site that says its first
copy is unfinished.

At first, Garage took 730 synced PUTs a second when the components were chosen, which alone would be 137 s. Above 2,000 files it therefore
loads without fsync; the lab then kills it, syncs the disk, and starts it with fsync on, which took 1 to 2.5 s. The link has
no delay until the lab is ready.

| Run, on 32 shared cores | Load average | Stores | Load | Ready | Memory |
| --- | --- | --- | --- | --- | --- |
| First version, stores only | not noted | 11 s | 67 s | 80 s | |
| The same, whole lab | about 90 | 17 s | 151 s | about 175 s | 4.2 GiB |
| With Cassandra's commit log changed ([cassandra.md](cassandra.md)) | about 100 | 12 s | 44 s | 63 s | 4.4 GiB |

Garage was the first suspect for the slow run. Watching the disks showed the files finished while the pages were little more
than half done.

## Straight into the stores

That loader cannot reach 440 million keys: a million files took 279 s, and 111 s more for Garage's Merkle tree. So each machine now writes its own stores, and only small
loads, and pages on one machine, still go through the adapters. The price is the one that we had avoided: the lab knows Garage's format and the rows' tables. A test holds it to both, by an
`audit` and by comparing the tree that Garage keeps up afterwards with one built from its entries.

| One run each, at load averages of 70 to 110 | CPU time | Bytes each | For a cell of 10 million files and a million pages (computed) |
| --- | --- | --- | --- |
| Picking a shard's files out of 400 million, and sorting them | 2.2 s | | |
| A file in Garage's LMDB, with its Merkle nodes; a million, of 1 KiB | 22 us | 2,284 | 23 GB, which no small disk holds |
| The same, of 600 bytes | 18 us | 1,256 | 13 GB and 3 minutes |
| A file's row; 500,000 | 7 us in Python and 6 in PostgreSQL | 404 | 4 GB and 2 minutes |
| A page's row; 200,000 | 43 and 31 us | 2,989 | 3 GB and 1 minute |

- An entry of a 1 KiB file is a little over a third of a page, so only two fit. Files from number 10 million on have 600 bytes. Smaller labs keep the size that they had.
- The index is built beside the running node and swapped in, which stops the node for a moment. Building it in place would keep a cluster without a quorum for minutes, while its third node still waited to see the bucket.
- Leaving the tree to Garage would take a processor for most of a run. Leaving it out would mean that a wiped node never gets the loaded files back.
- The rows pass through a temporary table, since the checksum is the database's. Its `admit` trigger is not needed for a key's first revision.
- Nothing was run at a cell's full size, where the indexes no longer fit in memory.

On one-core machines a cell then took 350 to 470 s for its rows, and 260 to 470 s for Garage's index. For 660,000 rows, Python and the primary each need about 7 s, and they
mostly took turns. Making the next batch in a thread, while the database stores the last, took two runs on a busy machine from 15.2 and 13.2 s to 10.9 and 9.3 s. Python's own time was
lower in those runs too, so against the sum of both the gain is nearer 15%. Starting the query in a task and then making the batch gained nothing; the query had probably not left.
Garage's index has a flat profile, of hashing, naming and encoding: 20.7 us a file, and 19.0 with the garbage collector off. Much less needs native code.

## Machines that never come

- A replica's machine makes its shard's rows. If it has not listened within 60 s, the primary's does. Doing both is harmless, since the load locks the tables and looks first.
- Web machines made the uploads of small loads, so one that was missing held the load. The Garage machines, which it needs anyway, now do.
- With one of three etcd members missing at the first start, Patroni never started. etcd gives its cluster's version as 3.0 until every member has run, and Patroni then calls an API that is gone.
  The others now drop such a member after 60 s, and it is added again if it comes.
- We feared that an empty machine in place of Garage's first node would make a second bucket. In ten replacements it never did.

## Root

PostgreSQL refuses to run as root, and root's cache and pytest's folders are closed to other users. Opening them up is not the
lab's to do, and containers often forbid user namespaces. So the server runs as `nobody` with one ambient capability,
`CAP_DAC_OVERRIDE`, and with `no_setuid_fixup`, without which `access()` ignores that capability.

A cache that was moved does not work: `initdb` looks for its files at the path that was written into it when it was installed.
The lab records that path and says so.
