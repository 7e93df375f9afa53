# A query outside the guard can show a commit that a failover undoes

**Found by** a reading of the ways to read an adopted table.

**How it showed.** A row was committed just after its site had been cut off. A query on a program's own connection, outside `guard.transaction`, returned it.

**Cause.** PostgreSQL shows a commit at once, and other places hear of it later. The gateway, Django and a `transaction` block held an answer back until they had. No code of ours runs after a bare query.

**Fix.** We first thought that only the caller could wait. But the wait can come before the commit: [a safe intent is now the decision](../safe-intents.md), so a failover keeps whatever the database has shown.

**Test.** tests/adoption/test_unsafe_reads.py, and tests/simulation/test_placed_transactions.py.
