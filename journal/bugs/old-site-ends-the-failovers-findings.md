# A repair at the old site closed a failover's finding, and the stranded write was dropped

**Found by** the simulator's rule of custody, in a seed that another change had sent a new way.

**How it showed.** An auditor was frozen during `reconcile --give-up-on`, and a failover took the writing from its site. When it woke it ended one of that failover's lost writes as `restored`, "its row had arrived". The rejoin then made no conflict of it, and both sites dropped the acknowledged write.

**Cause.** The failover's findings reach the old site's casebook too. Only the controller asked who the writer was, and only before and after a pass. The auditor read the new finding and judged it by its own database, which still held the write and had not heard of its loss.

**Fix.** After each read of open findings, the repair asks two places for the journal's state. It stops unless its site has been the writer since the pass was ordered. A failover's findings are made only after its opening is safe, so that look cannot miss it.

**Cost.** One round trip for each 5,000 open findings of a kind, in each pass.

**Test.** tests/simulation/test_overtaken_repairs.py.
