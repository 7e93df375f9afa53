# After giving up, a line named a revision that the key was not left at

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** It said `left at 1-77` of a key that had been removed.

**Cause.** The note was written before the key was made whole.

**Fix.** It is written afterwards, from what was done.

**Cost.** None.

**Test.** `test_giving_up_says_where_the_key_was_left_in_the_end` in tests/simulation/test_custody.py.
