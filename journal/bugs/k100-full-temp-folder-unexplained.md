# K100: `status` gave no cause when an auditor had no room for a temporary file

**Found by.** An independent check of the leads from a review of the code.

**How it showed.** The note said only that the copy had made no progress. Separately, a broken gzip body got 500 from
the controller.

**Cause.** The `OSError` was not a fault that the copy knew, so it ended the lane without a word.

**Fix.** It fails that one body, with its cause, at either end. The gzip body has had 400 since the work that followed
0.4.0.

**Cost.** None.

**Test.** tests/simulation/test_verdicts.py, `test_the_answer_is_true`.
