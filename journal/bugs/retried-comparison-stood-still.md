# A cell's comparison could stand still while the others were being retried

**Found by** an independent check of the fourth full-size run's fix, by reading.

**How it showed.** It was not seen on real machines. A cell whose step kept failing gave up if every other cell was in a retry, however well that retry was going, and then waited until all had ended. The tries came twenty a second.

**Cause.** A cell counted as failing until its retried step had returned, and a step can be a listing of many minutes.

**Fix.** A cell waits for the others' retries to fail, to succeed or to last 30 s, and goes on in the last two cases. The pause between tries doubles, up to 2 s.

**Cost.** A comparison resumes up to 2 s after its store is back.

**Test.** tests/simulation/test_retried_walks.py.
