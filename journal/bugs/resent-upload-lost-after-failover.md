# A Django upload that was resent after a failover was never stored

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** The view saved a file only if `exists` said no. The first try was lost, the resend got 201, and after the rejoin its row had no file.

**Cause.** `exists` said yes of a missing file, which may turn out never to have existed.

**Fix.** A transaction that was told so is refused at its commit, unless it has deleted or replaced the file. Raising at once would have kept anyone from overwriting a lost file. Outside a transaction `exists` does raise.

**Cost.** Such an upload gets 503 until the loss has ended. A `GET` and a view that lists files are told yes, as before.

**Test.** `tests/adoption/test_django_answers.py::test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`.
