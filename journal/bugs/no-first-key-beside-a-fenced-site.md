# After an upgrade from 0.3.0 in an emergency, no transaction committed

**Found by** an independent check of restores and upgrades (K199).

**How it showed.** Every commit to an adopted table was refused until the old site came back.

**Cause.** The writer made the first sealing key only together with the other site, and 0.3.0 had made none.

**Fix.** Beside a fenced site that does not answer, the writer makes the key alone, and hands it over as soon as that site answers. A key derived from the database's password would need no handing over, but a witness could then guess at that password.

**Cost.** If the writer is lost for good before the fenced site has answered once, that site cannot open the transactions made meanwhile. Under 0.3.0 it would not have had them either.

**Test.** `test_a_failover_from_before_the_first_key_does_not_stop_transactions_until_the_old_site_returns`.
