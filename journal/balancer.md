# What the balancer does for editors, and when a store is down

The two HAProxy files had been tested only as the writer's copy, with every store up. As the standby's copy, [editors missed their own writes](bugs/editors-miss-own-writes.md).
With a blob store down, [edits went round in a circle](bugs/bucket-outage-behind-balancer.md).

## Reading one's own writes

| Option | Verdict |
| --- | --- |
| Send everything to the writer | It is right, but every reader near the standby pays 80 ms, and the standby's cache is cold at a move. Not built. |
| Stay with the writer for 10 s after a write | The standby can trail for longer. Not built. |
| Give the client its write's version, and let the standby answer once it has that | Editors would return to the nearby site. But every application would have to report versions, and the standby's watermarks stand still while the writer is dead. Not built. |
| **Whoever has written reads from the writer** | Chosen. |

A cookie marks the client for 24 days, which is the longest time that HAProxy takes. Programs keep no cookies, so their address is marked too. A browser is known by
`Sec-Fetch-Site`, and its address is spared, since many readers may share it. The table of addresses belongs to one HAProxy process, and a restart empties it.

The checks trail a switch, so routing alone is not enough. A marked read carries a header, and a process that is not at the writer answers it with 503.

Our first version redirected such a read, as it does a write. The test with the writer's web processes down then got a 200 from the standby: the redirect led to
another host name, where the client had no cookie. Now the process holds the read for 0.75 s and refuses it, and HAProxy tries up to three more times.

The process goes by its lease. After a failover, an old site that is cut off can take itself for the writer for up to 3 s.

## A store is down

We first meant to make `/readable` and `/writable` ignore the blob store. But then a site with a dead bucket would keep the reads of files that the other site
could serve, and one process with a wrong key would stay in service. So those checks stay strict, and the balancer falls back on `/writable?site` and
`/serving` when no server passes them.

## Slower checks

HAProxy gives a check only `inter` to connect, and 250 ms is too little between distant sites. At 1 s the old writer stays listed for longer after a switch,
and would redirect a write again and again. So the first such redirect makes the balancer use its nearby servers for 2 s. They hold the write, or redirect it once.
