# No fix: a database's last copy lacks what the lost primary took alone

**Found by** [wiping a new primary](../patroni-last-copy.md) on `ha` while the old one was still copying.

**How it shows.** The old copy is promoted, without the writes that the wiped primary took while it had no replica.

**What is detected.** The harness takes it for any database that has gone backwards. It fetches what the other site has, and lists the rest under `damage`.

**Why the rest cannot be.** Those rows were on one disk, which is gone. Patroni's `synchronous_mode_strict` prevents that by taking no write while either node is away, which breaks the promise that writes outlast the loss of any one node. A third node gives both. Tables that are not adopted never pass through the harness, so only the operator's backups cover them.
