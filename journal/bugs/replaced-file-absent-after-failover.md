# Django called a replaced file absent just after a failover

**Found by** an independent check of Django, on a lab (K144).

**How it showed.** For under a second, a file whose replacement was lost raised `FileNotFoundError`, and only then `Missing`.

**Cause.** The transaction's note still pointed at the staged file, which was deleted. Only that name was asked about.

**Fix.** The storage also asks whether the file's own key is lost.

**Cost.** One more query, in that case alone.

**Test.** `test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`, in tests/adoption/test_django_answers.py.
