# Two faults of the notes that transactions carry

**Found by.** An independent check of those fixes, on a lab.

**How it showed.** The standby answered 404 for a file while a request replaced it. And a `RunSQL` step whose text had the word "update" in a string could not be passed over at the standby.

**Cause.** A reader hears of the replacement's delete before its site has applied the transaction with the note. The search for a step's tables looked into strings and comments.

**Fix.** A standby that does not find a deleted file first applies the transactions from before that delete, and looks at the notes again. Strings and comments are left out of the search.

**Cost.** A file that has just been deleted answers 503 at the standby, not 404, while its auditors are more than 1.5 s behind the journal.

**Test.** For the strings, `tests/adoption/test_django_answers.py::test_a_step_that_fails_at_the_standby_is_not_passed_over_unless_it_only_changes_rows`.
No test fails without the fix for the 404: one that pauses the standby's auditors gets 503 either way. The check's script saw no 404 in 1,495 reads at the standby afterwards.
