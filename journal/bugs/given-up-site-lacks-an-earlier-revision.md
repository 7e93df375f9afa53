# A site that took over after it was given up on lacked a key for good

**Partly open.** The loss is fixed. Until the rejoin, that site still says "not found".

**Found by** the simulator, in seed 410323 with `--lose-data` at `2be51c3`. It has not been shown on real stores.

**How it showed.** Both sites had verified an edit, so east collected the revision beneath it. West was restored to before the edit, and took over. `--give-up-on east` left the key at that earlier revision.
The writes then failed over to east, which had not rejoined. It undid the edit, had nothing beneath, and said "not found". The rejoin ended with no finding open, and the two sites differed.
It takes as many lost edits of one key as `retention.revisions` keeps.

**Cause.** A rejoin returned collected revisions only from the writer to the rejoining site. An open finding would have had the edit replayed, but this one had been given up.

**Fix.** If the writer itself may have collected too much, the rejoin also copies to it each head that it lacks beneath a loss, and evicts those keys.

**Cost.** Such a rejoin reads the heads of every key that has a loss, at both sites.

**What stays open.** Between the failover and the rejoin the key reads as absent, and no open line says so. Only the fenced site has the revision. Two ways were considered, and neither was built:

- Refusing a failover to such a site. Every forced failover marks the old site in the same way, and the refusal would leave no way on when the other site is gone.
- Having the give-up write the earlier revision again, so that the next failover lists it. That changes the key's version, and with it the answers to conditional writes and resends.

**Test.** tests/simulation/test_given_up_sites.py. Its first test fails without the fix, and its second is expected to fail.
