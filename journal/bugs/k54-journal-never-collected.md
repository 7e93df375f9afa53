# K54: one large transaction stopped the journal's collection for good

**Found by** an independent check of the leads from a review of the code.

**How it showed.** After a transaction of 25,000 rows, each keeper held 186,870 records where 100,000 were asked for.

**Cause.** A step of collection looked 20,000 versions ahead for an entry to begin with, and a transaction draws a version for each row.

**Fix.** A step goes on to the next entry that has a state. Nothing is stored, so a keeper that was stuck goes on once it is upgraded.

**Cost.** None.

**Test.** `test_collection_gets_past_an_entry_of_any_number_of_rows` in tests/journal/test_chain.py.
