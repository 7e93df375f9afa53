# No fix: a report is complete before the stores are compared

**Found by** [measuring the comparison](../scrubber.md).

**How it shows.** A body that the new site lost by itself, long before the failover, is added to a report that already says `complete`.

**What is detected.** `complete` speaks of the writes: each is held whole, or listed. A store that went back as a whole is found by its watermark before that. Single bodies are found by the comparison, and `stores_verified` is false until it has ended. The command says that more may be added.

**Why the rest cannot be.** A store that drops one old body tells nobody, so only a look at every name finds it. The time for that grows with the site, and is the store's to give: a million files went at 35,000 a second. No bound such as five minutes holds for every store and size. Holding the answer until then would also hold the hooks that move the traffic. Meanwhile such a key reads as unavailable, never as wrong.
