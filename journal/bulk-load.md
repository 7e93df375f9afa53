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

## Root

PostgreSQL refuses to run as root, and root's cache and pytest's folders are closed to other users. Opening them up is not the
lab's to do, and containers often forbid user namespaces. So the server runs as `nobody` with one ambient capability,
`CAP_DAC_OVERRIDE`, and with `no_setuid_fixup`, without which `access()` ignores that capability.

A cache that was moved does not work: `initdb` looks for its files at the path that was written into it when it was installed.
The lab records that path and says so.
