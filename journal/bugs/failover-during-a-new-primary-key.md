# A failover during the change of a primary key brought deleted rows back

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** The new writer served a row that had been deleted under its new name, and `adopt` then revived it at the old site too.

**Cause.** While the sites' keys differ, a tombstone finds no row at the standby. That refused reads for this reason, but only until it became the writer.

**Fix.** A failover marks such a table as no copy, unless its key was changed while this very site wrote. The site then behaves as in a first copy, and `adopt` is refused until the writes are back. Refusing deletes instead would not have covered `adopt`'s own deletes of the old names.

**Cost.** After such a failover the adopted tables can be neither read nor changed until the old site has rejoined and writes again. If it is gone for good, `adopt --remove` releases the rows as they are.

**Test.** `tests/adoption/test_migrations.py::test_a_failover_as_a_primary_key_changes_brings_no_deleted_row_back`.
