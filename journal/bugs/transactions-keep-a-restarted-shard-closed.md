# New transactions kept a restarted shard closed

**Found by** reading the trace of seed 60717, with `--carry some`, which had failed for another reason. No rule caught it, since a storm's load ends before progress is checked. It has not been shown on real stores.

**How it showed.** The writer lost power under an early put. Once it was back, its scribe began settling the same writes about once a second, and decided none. The shard served nothing meanwhile. Nothing was lost.

**Cause.** A pass that applies an early put is discarded if a guard has reported any of its writes meanwhile. A pass with one transaction takes in every open one.
The application kept sending new ones, which the closed database refused, so each pass had one that was reported.

**Fix.** A transaction's outcome no longer discards the pass. No ruling on an early put looks at transactions.

**Cost.** None.

**Test.** `test_new_transactions_do_not_keep_an_early_put_from_being_settled`, in tests/simulation/test_carried.py, fails without the fix.
