# K57: a standby restored to before a table was released and adopted again revived deleted rows

**Found by** an independent check of adopted tables and Django, used as an application would, and by an independent check of scenarios drawn from public bug reports.

**How it showed.** The rows were served at the standby, and after a switch at the writer.

**Cause.** A removal forgets the table's tombstones, and nothing told one adoption from the next.

**Fix.** Each database records the version at which each table was last let go. One of an earlier generation ends the old adoption, forgets its revisions, and fills the table from those of the new. See [the design](../generations-of-adoptions.md).

**Cost.** The site serves no reads of the tables meanwhile.

**Test.** `test_a_site_restored_to_before_a_table_was_adopted_again_keeps_no_deleted_row` in tests/adoption/test_generations.py, for either site.
