# Changing the cache nodes while they run

During a rolling restart, some processes have the old list of cache nodes and some the new. A write then evicts from one node while a reader believes another.

| Option | Outcome |
| --- | --- |
| An eviction fails if the node's stored place is not the writer's | Not built. When a node is replaced, the old and the new one have the same place. |
| The controllers distrust the cache while guards report different lists | Not built. They hear of it 2 s late, and may be down. |
| Each node has an id, which the journal records | Not built. It needs a second rule for a list that changes length, and changes the adapters' interface. |
| Keepers grant leases to one list at a time | Not built. It changes the lease's format, and the relays'. |
| **Each process claims its list in the journal** | It uses the message and the field that already distrust a dead node, so no format changes. |

The latest claim stands. A guard with another list believes no node, and claims its own before it acknowledges a put. After a change of claim, every node is emptied
before it is believed. That waits until each holder of a lease has heard of the claim, or a writer that had not might miss the new nodes after they were filled.

Our first sketch had one claim for all processes. But the lab's auditors reach the same nodes through other addresses, and would have fought with the guards for ever. So each role has its own.
A repair claims nothing. Its writes are evicted by the auditors a moment later, as at the standby.
