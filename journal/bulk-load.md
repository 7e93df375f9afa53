# Loading the lab

The target is 100,000 pages and 100,000 files in both sites, ready in under 2 minutes and 12 GiB.

Writing them through Lorewiki would fill the journal with 200,000 intents and send every byte over the link. Writing each
store's files directly would copy the adapters' formats into the lab. So up to eight processes call the product's own
adapters at both sites, bodies before rows, and set the watermarks last: a load that dies leaves a site that says its first
copy is unfinished.

Garage took 730 synced PUTs a second when the components were chosen, which alone would be 137 s. Above 2,000 files it therefore
loads without fsync; the lab then kills it, syncs the disk, and starts it with fsync on, which took 1 to 2.5 s. The link has
no delay until the lab is ready.

| Run, on 32 shared cores | Load average | Stores | Load | Ready | Memory |
| --- | --- | --- | --- | --- | --- |
| First version, stores only | not noted | 11 s | 67 s | 80 s | |
| The same, whole lab | about 90 | 17 s | 151 s | about 175 s | 4.2 GiB |
| With Cassandra's commit log changed ([cassandra.md](cassandra.md)) | about 100 | 12 s | 44 s | 63 s | 4.4 GiB |

Garage was the first suspect for the slow run. Watching the disks showed the files finished while the pages were little more
than half done.

## Root

PostgreSQL refuses to run as root, and root's cache and pytest's folders are closed to other users. Opening them up is not the
lab's to do, and containers often forbid user namespaces. So the server runs as `nobody` with one ambient capability,
`CAP_DAC_OVERRIDE`, and with `no_setuid_fixup`, without which `access()` ignores that capability.

A cache that was moved does not work: `initdb` looks for its files at the path that was written into it when it was installed.
The lab records that path and says so.
