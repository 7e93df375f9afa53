# A database without the sealing key served half a transaction

**How it showed.** Seed 1270108104 at `35bcc30` broke `whole_transactions`. For a round trip during a failover, the new site's tables showed a transaction's delete and not its other row.

**Cause.** The standby's database had been restored to a backup from before it was given the sealing key. Its marks had not moved since that backup, so no mark fell, and it was admitted
with nothing owed. It could not unseal the transactions' values. The promotion therefore applied their deletes at once, and recorded their other rows as holes a round trip later.
Holes stop the tables from serving, but only once they are recorded.

**A wrong guess.** The code assumed that only a database which has fallen below the site's marks can lack a transaction's values, because the keepers erase values only below those marks.
Readers' floors would then cover the gap. A missing key gives the same lack above the marks.

**Options.** Recording the holes before the deletes would mend the promotion alone. A standby's followers have the same gap, since they copy the lacking rows from the other site one by one.
So the fix is where the lack is found: `apply_transactions` makes the database owe the batch before it applies any part of it. The database serves nothing until its marks have passed the batch.

**Cost.** Two more calls to the database, only when values are lacking.

**Test.** `test_a_database_that_cannot_unseal_a_transaction_serves_no_part_of_it`. The case with a failover fails without the fix. The standby's case passed before too, since one copy brought both rows.
It was seen only in the simulator.
