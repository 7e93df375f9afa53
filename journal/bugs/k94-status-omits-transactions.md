# K94: `status` and `lagging` left out adopted transactions

**Found by.** An independent check of faults that the project's records had only reasoned. Another found it in
`lagging`.

**How it showed.** West lacked three acknowledged rows, and `lagging` exited 0 without them.

**Cause.** Both read only the journal's plain writes.

**Fix.** Each row of a transaction counts as a write. `lagging` is also incomplete while the site's tables are no true
copy. `status` was mended in the work that followed 0.4.0.

**Cost.** None.

**Test.** tests/adoption/test_verdicts.py.
