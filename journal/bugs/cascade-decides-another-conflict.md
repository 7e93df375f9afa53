# One conflict's cascade decided another

**Found by** [an independent check of missed transactions](../checks/safe-reads.md).

**How it showed.** `--keep stranded` on a withheld parent deleted children whose move to another parent was still a conflict. That move could then not be kept.

**Cause.** The cascade ignored open conflicts.

**Fix.** Before a choice commits, it looks at every other row that its transaction has changed, and is refused if one has an unsettled finding.

**Cost.** One more query for each choice, and a look at those rows' findings. The operator must settle the other conflict first.

**Test.** `test_each_missed_transaction_is_replayed_whole_or_kept_whole_and_no_deleted_row_returns`, in tests/adoption/test_losses.py. It was not run without the fix.
