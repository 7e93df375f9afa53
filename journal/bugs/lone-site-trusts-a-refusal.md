# A site that went on alone missed a delete

**Found by** reasoning about [going on alone](../going-alone.md#missed-deletes), and then shown in the simulator.

**How it showed.** A firewall began to reject a site's connections. The other two places acknowledged a delete, and stopped. `failover --confirm-down` at the site needed no `--accept-missed-deletes`, and the site served the key.

**Cause.** A keeper took a rejected connection for proof that its peer had stopped. The site receives the same packets in both cases.

**Fix.** That evidence is deleted. With a witness, a site goes on alone only with the flag, unless it is alone already.

| Other option | Why not |
| --- | --- |
| Take only an orderly close for a stop, as a guard's [will](../certain-deaths.md) does | A will is void behind any proxy or address translation, which links between data centers often have. |
| Let every delete wait for all three places | No delete could be taken while one is away, which is what a witness is for. |

We had argued that an operator would always give the flag, so that the same key would be served. But without the flag the promise must hold, and an operator who is refused can also start a keeper instead.

**Cost.** The flag is needed even where nothing was missed.

**Test.** `test_a_site_whose_connections_were_rejected_serves_no_key_that_the_others_deleted` in tests/simulation/test_going_alone.py.
