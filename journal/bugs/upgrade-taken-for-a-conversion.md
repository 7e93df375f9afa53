# An upgrade was taken for a conversion of a table's rows

**Who found it.** The project's own tests, in a run of the whole CI.

**How it showed.** Tables that 0.4.0 had adopted were upgraded, and the writer's database was then restored to before the upgrade. It took no writes to the tables, though nobody had changed one. Nothing was lost.

**Cause.** The upgrade flags a table that the earlier release could not keep exactly, so that `adopt` compares it again. It uses the flag of a rewrite, and so the table got [the note of a conversion](../changes-that-run-twice.md).
A database that is restored to before such a note is held until `adopt`. On a lab, both sites had a note for each of the two flagged tables.

**Fix.** The upgrade also records that it took the table as it stood. Its flag alone then leaves no note. A later rewrite, rename or dropped trigger still does.

**Cost.** None was measured. If `VACUUM FULL` or a restored dump gives a flagged table a new file before that `adopt`, it still gets a note, and a restore to before that is held needlessly.

**Tests.** Both in tests/adoption/test_upgraded_tables.py. The second timed out in two runs of two without the fix.
