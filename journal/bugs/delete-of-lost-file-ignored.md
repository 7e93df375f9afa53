# Deleting a lost file in a request did nothing

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** After a failover a view deleted a lost file and got 204. `rejoin` brought the file back at both sites.

**Cause.** A delete that waits for the commit is conditional on the version that it found. A lost file has none, so the condition failed, which was taken to mean that somebody else had the name.

**Fix.** With no version the delete is unconditional. No other file can have been given a lost one's name.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py::test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`.
