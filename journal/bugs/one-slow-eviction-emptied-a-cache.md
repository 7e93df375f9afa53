# One slow eviction emptied a cache node

**Found by** the fourth run at the full size, whose survivor [emptied 39 of its 40 nodes](../reads-after-a-large-loss.md) within eight minutes.

**How it showed.** Each emptying sent all of a cell's reads to its database, and the site shed a quarter of its reads.

**Cause.** An eviction got one try of 0.45 s. A starved node missed that, and so did a healthy one whenever the evicting process stood still. A node that may have missed an eviction must be emptied.

**Fix.** A node that took this process's last eviction gets three tries. One that has failed gets one, until it answers again.

**Cost.** When a node falls silent without refusing connections, the first writes of each process wait 1.35 s for it, where they waited 0.45.

**Test.** tests/stores/test_valkey.py.
