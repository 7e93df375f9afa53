# Two faults of the notes that transactions carry

**Found by.** An independent check of those fixes, on a lab.

**How it showed.** The standby answered 404 for a file while a request replaced it. And a `RunSQL` step whose text had the word "update" in a string could not be passed over at the standby.

**Cause.** A reader hears of the replacement's delete before its site has applied the transaction with the note. The search for a step's tables looked into strings and comments.

**Fix.** A standby that does not find a deleted file first applies the transactions from before that delete, and looks at the notes again. Strings and comments are left out of the search.

**Cost.** A file that has just been deleted answers 503 at the standby, not 404, while its auditors are more than 1.5 s behind the journal.

**Test.** In `tests/adoption/test_django_answers.py`, `test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up` and
`test_a_step_that_fails_at_the_standby_is_not_passed_over_unless_it_only_changes_rows`.
