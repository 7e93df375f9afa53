# Open: a site that goes on alone can miss a delete

**Found by** reasoning about [going on alone](../going-alone.md#missed-deletes), and then shown in the simulator.

**How it shows.** A firewall starts to reject a site's connections to one other place, and the site is then cut off from the third. Those two acknowledge a delete, and stop. `failover --confirm-down` at the site needs no `--accept-missed-deletes`, and the site serves the key. A cut of only its keepers, in the 1.5 s before another place really stops, does the same.

**Why it is open.** The site has received the same packets at the same times as if that place had stopped, so no rule can tell the two apart.

| Option | Verdict |
| --- | --- |
| Take only an orderly close for a stop, as a guard's [will](../certain-deaths.md) does | A will is void behind any proxy or address translation, which links between data centers often have, and the lab's always has. It would come to the next option. |
| Always ask for `--accept-missed-deletes` | The operator cannot know either, and would give it. The same key would be served, and the cases that are safe today would lose their proof. |
| Let every delete wait for all three places | No delete could be taken while one is away, which is what a witness is for. |

With the flag, "both others died at noon" and "they deleted until one, and then died" are the same history to the survivor. The report is marked incomplete either way, and the rejoin applies the deletes that were missed.

**Test.** `test_a_site_whose_connections_were_rejected_serves_no_key_that_the_others_deleted` in tests/simulation/test_going_alone.py, expected to fail.
