# Each host name is looked up apart

## The problem

A failover [opened no writes in 270 s](bugs/lost-sites-names-stall-the-failover.md) when the lost site's names hung. Look-ups are blocking calls of the C library, and an event loop runs them on a few threads that all its connections share.

## The options

| Option | Why not, or why |
| --- | --- |
| More threads | A process tries each dead peer again and again, and each try holds a thread for 10 s. More only raise the threshold. |
| An asynchronous resolver, such as c-ares | It does not use the system's name service switch, so some names that work elsewhere on the machine would fail. |
| A subclass of the event loop | It would cover every driver at once. But a guard may run on its application's loop. |
| Look each name up once, at the start | A store's name may move, and must be followed. |
| **A thread for each name, and one look-up at a time, which its callers share** | A name that hangs costs one thread, however often it is tried. |

We built only the last. It also keeps a name's last addresses for as long as a look-up takes over 0.1 s or its server fails, as RFC 8767 has resolvers do. So a running process still reaches its own site if that site's name servers were in the lost one. An answer that the name does not exist is believed. An old address is safe, since each peer shows a certificate and each store its owner.

## The drivers

| Client | How |
| --- | --- |
| Calls between nodes, wills, Valkey, small reads from S3, the gateway's own connections | They connect through `runtime/names.py`. |
| Cassandra | Its driver is given addresses, as before. |
| PostgreSQL | asyncpg is given a stand-in for the loop while it connects. Giving it the address would break `sslmode=verify-full`. It finds its own tasks by their loop, so it gets the real one back. |
| Adopted buckets | aiohttp takes a resolver. |
| Other calls to S3 | obstore looks names up itself, on threads of its own, and keeps no address. We guessed that its 512 would do. With 256 calls going to a name that hangs, a call to the local bucket took up to 6.6 s, and two failed. So while a name has been silent for a second, its endpoint gets only 16 requests at a time. The slowest local call then took 0.32 s, and none failed. An independent check then found that this also refused 936 of 2,480 puts to a site's own bucket, whose look-ups were only slow. So an endpoint that has answered within a second is not rationed. That still refused 48 of 200 puts that came in bursts, so the others now wait their turn, and none is refused. |
