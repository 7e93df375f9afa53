# A refill forgot an unfinished replacement

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A replacement's process died, and the row that had carried its note was deleted. A database was then restored and refilled, and served the old bytes.

**Cause.** A site took only the notes of migrations from the other.

**Fix.** It also takes each note whose staged file still exists.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py::test_a_row_never_names_the_file_that_its_transaction_replaced`.
