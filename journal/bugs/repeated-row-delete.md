# A DELETE that matched nothing was not acknowledged as a delete

**Found by** an independent check of the guard and the Django package (K119 and K120).

**How it showed.** Beside another change it waited for no reader. At a site that wrote alone it succeeded, and the row returned.

**Cause.** The commit looked at the rows that a transaction ended with, and not at what it had attempted.

**Fix.** The trigger notes every DELETE statement. Such a transaction is refused at a lone site, and waits for the readers. Waiting for earlier transactions before the commit was considered, but would hold row locks for one more round trip; the commit's own entry already follows theirs. A DELETE of a row that only a fenced site has still leaves no tombstone, once a second place is back.

**Cost.** Every transaction with a DELETE waits for the readers.

**Test.** See `a_delete_beside_other_changes_waits_for_the_readers`, in tests/adoption/answering.py, and the test of a lone site in tests/simulation/test_acknowledgements.py.
