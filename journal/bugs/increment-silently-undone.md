# A sequence's increment was silently set back to 2

**Found by** an independent check that began from other systems' bug reports.

**How it showed.** After `INCREMENT BY 50`, two clients that took 50 ids for each draw overwrote each other's rows. `CYCLE` passed too.

**Cause.** `mend_sequence` put any increment right before anything could refuse it.

**Fix.** The check that ends each definition refuses both. An increment other than 1 or 2 is never changed, and `check` names it.

**Cost.** Such an application cannot be adopted until it draws one number at a time.

**Test.** `test_what_cannot_be_kept_is_refused_by_name`, in tests/stores/test_kept_tables.py.
