# A switch said that a newly adopted table had stayed behind

**Found by** an [independent check](../checks/table-fixes.md) of adopted tables.

**How it showed.** A switch straight after `adopt` listed the new table as left behind.

**Cause.** It took that list from the controller's survey, which is a second or two old.

**Fix.** Once its check has shown that both sites protect the same tables, a switch takes those off the list. `status` and a report still go by the survey.

**Cost.** One more reading of the layout before the pause, if the list is not empty.

**Test.** `test_a_switch_just_after_adopt_leaves_no_adopted_table_behind`, in tests/adoption/test_access.py.
