# An auditor withdrew a table's change while it was being committed

**Found by** one run of the test suite.

**How it showed.** A failover came about a second after an `ALTER TABLE` at the writer, in the middle of a migration. The new writer's gateway let a client in, though that site could not know the table's rows. The report did say that they might differ.

**Cause.** A commit tells the journal of its change before it commits. An auditor that looked in between saw no change in the database, and took it out of the journal until its next round. A test shows that withdrawal. That it caused the failed run is inferred.

**Fix.** The auditor first reads which adopted tables are locked as `ALTER TABLE` locks them, and withdraws nothing about those.

**Cost.** One more query in each round while the journal lists a changed table.

**Still open.** A definition that changes a table without that lock, such as the renaming of an enum's value, may have the same window. We did not try it.

**Test.** `test_the_journal_keeps_a_change_that_is_announced_until_its_transaction_has_ended`, in tests/adoption/test_verdicts.py.
