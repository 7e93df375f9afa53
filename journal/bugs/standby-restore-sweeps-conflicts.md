# Restoring the standby's database destroyed conflicts' bodies at both sites

**Found by** an independent check of the operator's tools.

**How it showed.** All ten conflicts of a kind that is not rendered lost their bodies.

**Cause.** The restored database lacked its stranded rows. Following the journal again, it queued their bodies for removal, and Cassandra carried that to the writer.

**Fix.** The sweeper acts only for a database that is whole, and then asks again whether a loss needs each body. The rows are [copied back](k14-conflict-not-refilled.md).

**Cost.** One more query for each page of bodies that is swept.

**Test.** `test_a_restored_standby_sweeps_no_conflicts_body` in tests/simulation/test_custody.py.
