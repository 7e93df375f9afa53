# A file that was on its way read as not found while a failover ran

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** Its URL gave 404 and its page 200, between 503 before and 503 after.

**Cause.** A site believed an absence as soon as it was named the writer, but losses are recorded only as it is promoted.

**Fix.** Until its shard is promoted the site waits for its keys as a standby does. It looks for a loss after that wait, since a watermark passes losses too.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py::test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`.
