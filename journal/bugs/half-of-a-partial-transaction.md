# A failover applies only the adopted rows of an unanswered transaction (open)

**Found by** the recorded check of known losses, which met eight such transactions.

**How it showed.** A transaction changed an adopted row and a table that is left out. It took its place, and its site was lost before it committed. The failover applied the adopted row, and neither site ever had the other.

**Cause.** A safe place is the decision, and the journal carries only adopted rows.

**What was tried.** [A patch](../variants/partial-left-out.patch) has a failover leave out a partial transaction that has no outcome, as a restart does. On a lab it mends this case, and breaks its twin. There the transaction had committed just after the cut, and a query had shown it. After the rejoin the old site had the row of the table that is left out, and neither had the adopted one.
That is the other half, and it also undoes what a query has shown, which docs/adoption.md promises to keep. So the patch was not kept.

**Why no rule for the failover can be right.** The two runs differ only in a commit that came after the cut. The surviving places hold the same of both: a place, and no outcome. One run needs the rows absent, and the other needs them present.

Two larger changes could narrow it, and neither was built:

- The transaction could be prepared before it takes its place, so that the old site could always commit its other rows when it returns. PostgreSQL allows no prepared transactions by default, and none that has used a temporary table or `NOTIFY`. A site that never returns still takes those rows with it, as it does those of acknowledged transactions.
- The failover could leave it out, and the rejoin replay it if the old site had committed it. Rows that a query had shown would be gone until then.

Adopting the other table avoids it.

**Test.** `test_a_failover_applies_an_unanswered_transaction_only_whole` in `tests/adoption/test_commits.py`, which is expected to fail, and its twin just before it, which passes.
