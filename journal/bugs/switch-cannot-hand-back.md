# A switch whose new site loses its database cannot go back (no fix is possible)

**Found by.** A review of the project's own records.

**How it showed.** On a lab, west's database was frozen just after west took over. The switch ended `needs_attention` 38 s later, and named `failover --to east`. That took 1.6 s, and east then took writes.

**Cause.** Going back is a planned switch, which must fence the new site's databases and fetch what they committed.

**Fix.** None can keep both halves of the promise. Suppose that west has acknowledged one write, and its database then falls silent for good before the row has crossed. Whoever opens east's writes loses that write, and whoever waits passes 60 s. Until the write's fate is in the journal, east cannot even tell this from a run in which it never committed. Only a failover may lose a write, and only an operator orders one.

The simulator plays both choices on that run. West acknowledges a put, and its database hangs before the row has crossed. Going back lists the put as `lost`. Waiting keeps it, and writes stay down for as long as the database does.

Going back would be safe only if the new epoch had no intent at all. The guards journal each write before they find the database silent, so that is never so under load. For an idle site it would take a second kind of handover, with no fence at the database. We did not build it: `failover` does the same there, with an empty report.

**Cost.** Writes to that shard are down until the database is back or the operator fails over.

**Test.** `lose_a_database`, in tests/simulation/test_first_writes.py, holds the command to 60 s and to naming the failover. `test_a_switch_does_not_go_back_without_a_write_that_only_its_new_site_has` plays the two choices. Waiting is the right one, so this is a limit and no bug: `test_writes_wait_for_the_operator_when_a_switch_s_new_site_loses_its_database` holds the system to it.
