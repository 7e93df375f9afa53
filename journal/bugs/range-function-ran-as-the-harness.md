# A range type's function ran as the harness

**Found by** an independent check of the fixes to adopted tables.

**How it showed.** A table of integers had a GiST index on `span(low, high)`, of its owner's range type. At the standby, the type's `subtype_diff` ran as the superuser.

**Cause.** PostgreSQL gives a range type's constructors to the first superuser, so they passed for plain. Only a constant's type was held against the list of safe kinds.

**Fix.** A function that is not built in must be an extension's. Every type that an expression mentions must be of a safe kind, which also covers the planner's use of that function for a partial index.

**Cost.** Such tables are confined. [The separation of roles](../proving-plain.md#separating-the-roles) is now due.

**Test.** `test_no_index_leads_the_harness_to_a_range_type_s_function`, in tests/stores/test_planted_code.py.
