# A site that took over after it was given up on lacked a key for good

**Found by** the simulator, in seed 410323 with `--lose-data` at `2be51c3`. It has not been shown on real stores.

**How it showed.** Both sites had verified an edit, so east collected the revision beneath it. West was restored to before the edit, and took over. `--give-up-on east` left the key at that earlier revision.
The writes then failed over to east, which had not rejoined. It undid the edit, had nothing beneath, and said "not found". The rejoin ended with no finding open, and the two sites differed.
It takes as many lost edits of one key as `retention.revisions` keeps.

**Cause.** A rejoin returned collected revisions only from the writer to the rejoining site. An open finding would have had the edit replayed, but this one had been given up.

**Fix.** If the writer itself may have collected too much, the rejoin also copies to it each head that it lacks beneath a loss, and evicts those keys.

**Cost.** Such a rejoin reads the heads of every key that has a loss, at both sites.

**Until the rejoin,** the key still read as absent in 0.5.0, with no open line. Only the fenced site has the revision, but "unavailable" needs no revision. Such a site now answers 503 for a key that looks absent beneath a loss, and so do its listings and conditional writes. It believes no absence that it holds in memory, and its report is incomplete. That costs a query for each miss, and a read of the shard's losses for each page of a listing. Two other ways were considered:

- Refusing a failover to such a site. Every forced failover marks the old site in the same way, and the refusal would leave no way on when the other site is gone.
- Having the give-up write the earlier revision again, so that the next failover lists it. That changes the key's version, and with it the answers to conditional writes and resends.

**Test.** The first in tests/simulation/test_given_up_sites.py.
