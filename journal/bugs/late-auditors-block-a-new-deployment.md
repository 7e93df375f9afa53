# A new deployment never wrote if its auditors started late

**Found by** an independent check of the known limits (K198).

**How it showed.** Each site waited for the other's copy.

**Cause.** Only auditors gave the first watermark, and only while the journal had no intent. A trial write is one.

**Fix.** The scribe gives it before it opens the first epoch. Letting the auditors do so later was rejected, since two emptied databases look the same.

**Cost.** None.

**Test.** None yet. The case that showed it holds on a lab.
