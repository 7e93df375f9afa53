# A retry that matched no row was acknowledged, and the row came back

**Found by** an independent check of the SQL gateway, on a lab, at `9e704783`. Release 0.5.0 has it too.

**How it showed.** One client's `DELETE` committed, but its outcome was not safe yet. A second client sent the same statement, matched no row, and was told `DELETE 0` at once.
The site was then lost. The failover left the first transaction out, so both sites served a row whose delete had been acknowledged.
`INSERT ... ON CONFLICT DO NOTHING` was acknowledged in the same way, and its row was gone.

**Cause.** A transaction drops its locks a round trip before its outcome is safe, or 3 s before if its process dies. A later one that changes a row is acknowledged only after it.
One that changes none has no intent, and so had no place in that order. It only asked the scribe whether this site takes writes.

The same kind had five more members:

- The standby's readers might not have heard of the first delete yet.
- A scribe that is cut off goes on saying that it takes writes for 2 s.
- The first commit's wait for the replica might have been cancelled, so that a takeover would undo it. A commit that has written nothing does not wait for the replica.
- Django's `QuerySet.delete` may look for the rows first, and send no `DELETE` at all.
- `RESET ALL` clears the setting by which the guard knows of such a write. The first fix missed that, and a recheck of 20 forms of the statement found it.

| Option | Why not |
| --- | --- |
| Keep the locks until the outcome is safe | PostgreSQL drops them as it commits. It would take prepared transactions, and halve a busy row's rate. |
| Give such a transaction an intent with no rows | Every reader of the journal expects an intent to name a key, and it would always cost two round trips. |
| Wait only if an outcome is pending | Free on an idle site, but a site that has just been cut off would still answer. |
| Commit first, and then wait | A failover between the two could undo the first try unnoticed, and a failure could no longer be a refusal. |

**Fix.** Before it commits, the transaction calls `AwaitEarlier`. The scribe waits for the fate of each transaction that has its place, and then makes an entry safe.
The guard waits until the readers know of the newest delete, unless it has seen that already. The commit writes to the log, and so waits for the replica.
In a Django request that may write, a queryset's `delete` that finds nothing sends a `DELETE` all the same.
The trigger also draws a transaction id and takes an advisory lock, which no `RESET` clears.

**Cost.** A write that matches no row takes one round trip, or up to three beside other writes, where it took none. It keeps its connection and its locks meanwhile.
A transaction that writes only to other tables costs one more query.

**What stays.** A read can show a commit that is not safe yet, and so can an error such as a broken unique constraint. Neither acknowledges anything.
The manual advised looking for the row after `OutcomeUnknown`. It now says to send the write again.

**Tests.** The two that begin `test_one_that_matches_no_row`, in tests/simulation/test_transactions.py. On a lab, `test_a_retry_that_matches_no_row_waits_until_the_first_try_is_safe` in tests/adoption/test_placing.py,
`a_delete_that_finds_nothing_waits_for_earlier_transactions` in tests/adoption/answering.py, and `test_nor_is_an_applications_transaction` in tests/stores/test_postgres.py.
