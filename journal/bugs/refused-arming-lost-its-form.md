# A refused arming lost its form (K342)

**Found by** an independent check of the console in a browser.

**How it showed.** The dialog showed only the refusal, in the API's words for a number that was too large. Its limit counted writes and Overview counted keys, with no word on that.

**Cause.** The form was replaced as the order left.

**Fix.** The form comes back with what was typed, its numbers have the API's bounds, and its text gives the difference.

**Cost.** None.

**Test.** `test_a_refused_arming_keeps_what_was_typed` in `tests/api/test_console_in_trouble.py`.
