# A writer that was restored during a first copy overwrote acknowledged transactions

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** The next `adopt` gave both sites the backup's rows: an edit was undone and a deleted row came back.

**Cause.** The refill brought the revisions back, but the restored table was not adopted, so nothing placed them. `adopt` then took the table for the truth.

**Fix.** The transaction that takes a table at the source also places whatever revisions the harness has of it. That goes too for a writer whose auditors have noted the table meanwhile, which `adopt` had refused.

**Cost.** None for an ordinary adoption, which finds no revisions.

**Test.** `tests/adoption/test_generations.py::test_a_writer_restored_during_a_first_copy_keeps_what_was_committed_since`.
