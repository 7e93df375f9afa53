# One server for each cache node

[Claiming the list of nodes](cache-lists.md) compares spellings. When a name moves while the old server runs, one spelling leads to two servers, and
[edits were stale at the writer](bugs/cache-name-moves.md). A reader may believe a server only if every writer has evicted from that very server.

| Option | Verdict |
| --- | --- |
| Reconnect every few seconds | It shortens the stale time, and does not end it. Not built. |
| Put the resolved addresses in the list's digest | A proxy or a floating address hides the move. Not built. |
| Put every server's run id in that digest | Each guard would have to reach every node, and one that could not would overrule the others. Not built. |
| Count an eviction only if the server's mark is current | A reset removes the mark, so each write during a reset would ask for another. Not built. |
| **The node's auditor claims the server's run id in the journal** | Chosen. |

The adapter already knew each connection's run id, so the check is one comparison. A claim also has the node emptied, once every lease holder has heard of it.

A process that has reached another server believes nothing from it, and its eviction fails. The path for a dead node then takes over: the writer has the node
distrusted, and waits until all readers know. That wakes the auditor, which asks on a new connection where the name leads, and claims that server. Each process
that is astray closes its connection, so all follow the name with no restart.

The auditor asks on a connection of its own. Closing the shared one would fail the evictions in flight, and each of those would ask for another reset.

Another package's adapter is covered only if it has `server()`. The simulator's cache has none, so only lab tests reach this code.
