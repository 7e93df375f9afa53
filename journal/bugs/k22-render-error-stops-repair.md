# One row that `render` raised on stopped the repair of other keys

**Found by** an independent check of the leads from a review of the code.

**How it showed.** 6 to 12 of 30 sound writes stayed missing after every command.

**Cause.** The application's exception ended the whole pass.

**Fix.** It is logged, and that row's stored body is used.

**Cost.** None.

**Test.** `test_a_row_that_cannot_be_rendered_is_replayed_with_its_stored_body` in tests/simulation/test_custody.py.
