# A failover applied a refused delete

**Found by** an independent check of carried puts (K122).

**How it showed.** A guard that reached its scribe but no keeper raised `Unavailable`, and a failover then deleted the file.

**Cause.** A delete that failed between its intent and its commit did not wait for its refusal to be safe.

**Fix.** Every refusal of a delete with an intent waits, or else is unknown.

**Cost.** Such a refusal takes up to 4 s.

**Test.** `test_a_delete_is_called_refused_only_once_the_journal_safely_says_so`, in tests/simulation/test_acknowledgements.py.
