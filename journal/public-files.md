# Public files, large files, and the application's part in a move

## Public files

**The problem.** The gateway refused `public-read` and every request with no signature. So an application that links to its uploads by plain URLs could not be adopted.

| Question | Options | Chosen |
| --- | --- | --- |
| What makes a file public? | A whole public kind is simplest, but applications keep avatars and invoices in one bucket. | S3's own two ways: a file's ACL, and a prefix as in a bucket's policy. Both are off by default. |
| Where is the ACL kept? | Among the file's headers, it would need no new field. But `adopt` compares headers with those that earlier releases recorded, and would take every public file for one that old code had changed. | A field of its own, in the row, so that it moves, is lost and is repaired with the file. |
| How does `adopt` know? | The ACL alone publishes files that "block public access" had kept private. An unsigned request alone publishes files that a policy opens only to the harness's network. | Both must agree. The unsigned request goes first, so a private file costs one more request, and a store with no ACLs is never asked for one. |
| What does a stranger learn? | | The ACL is judged on the version that is sent, before any condition or range. A private file and an absent one get the same bytes. A file that a failover has lost gives 503, which does show that its name was in use. |

Garage has no ACLs, and SeaweedFS 4.18 keeps one that is set by `?acl` but ignores a put's. So the reading of ACLs is tested on SeaweedFS, their writing only as a header that is sent, and no test runs `adopt` on a bucket that has them.

## Files of 5 GiB

The limit is now `gateway.max_file_bytes`. The default stays 1 GiB: an upload in parts is staged and then joined, which takes twice its size in the temporary directory, and its intent holds the watermarks while it is stored.
One file of exactly 5 GiB was uploaded in parts, switched with, and read back whole at the other site. That took 321 s in all, on a crowded machine.

## One command for a migration

The three steps were already in the manual, but two needed a gateway's address at each site, and the wrong order needs mending by hand.
We weighed taking both gateways' addresses as options. Those listen on loopback, so one of them is never reachable. `migrate` therefore opens a gateway for each site in its own process, and tells the tool its port.
It cannot stop a tool that ignores the port and goes to its usual database. It counts connections, so it stops after the first run and says so.

## The application's health

`done` was said for a site whose application had exited. A check inside each kind of move would be the same logic several times. Hooks already run after every move, in an order, with a deadline and a record, and
survive their controller. So the check is a third form of hook, and the only one whose failure changes a move's outcome. The move is not undone: the old site's application may be as sick, and the operator can switch back.
