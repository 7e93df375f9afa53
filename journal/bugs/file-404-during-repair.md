# A file answered 404 just as it was repaired

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** Reads of lost files during a rejoin got 404 between 503 and 200.

**Cause.** The storage read the file, and then asked whether it was lost. The repair fell between the two.

**Fix.** After hearing that it is not lost, the storage reads it again.

**Cost.** Two more queries and a read for each file that is not found.

**Test.** `tests/adoption/test_django_answers.py`, the last test.
