# Replacing a generated column's function left the sites different

**Found by** an independent check of the adopted tables.

**How it showed.** A row that was written between the two sites' replacements of the function had another value at each, and `adopt` and `audit` passed. Once both had replaced it, an update of an older row got 22000.

**Cause.** Each site computes the column itself, and nothing compared the results. The writer refused any value that its present function would not give.

**Fix.** A revision carries a digest of each generated value that depends on code or settings. The standby's UPDATE leaves out the unchanged columns that such a value is made from, so it keeps an older value as the writer did, and names them only if the digests then differ. A row that still differs is listed as not fitting, so `adopt` and `audit` name it and a switch is refused. The writer accepts an older value if its head has that digest.

**What is left.** PostgreSQL takes no value for such a column, so up to 0.6.1 a row that differed was named but still served. Now [the function cannot be replaced, and such a row stops the site's tables](../definitions.md#generated-values). A value that no revision has a digest of was [covered later](generated-values-without-digests.md).

A second check found that the standby's second UPDATE named every source, and so computed a row's other generated values anew. It now names only the sources of those that differ. A value that shares one of those sources is computed anew as well, and so is one in a row that swaps a unique value. Either row is named, and is not served.

**Cost.** About 70 bytes in each such revision, and one more read of the rows at the commit and three at the standby. That was not timed.

**Test.** `test_a_generated_value_that_the_standby_computes_otherwise_is_named` and the one after it, in tests/adoption/test_access.py.
