# A console could freeze, and show a dead writer as healthy (K339)

**Found by** an independent check of the console in a browser.

**How it showed.** It was left on Report while east was replaced and removed. The new writer was then lost, and Overview still showed it as well.

**Cause.** Report looked up a site that the status no longer had, from a list that only Overview kept current. The error ended the loop that polls, and the last status stayed on the screen.

**Fix.** The loop that polls now follows the seats for every screen, and no error in drawing can end it. A screen that cannot be drawn is hidden, with a notice, until it can.

**Cost.** None.

**Test.** `test_each_screen_goes_on_following_the_status_through_a_change_of_seats` and `test_a_status_that_cannot_be_drawn_withdraws_the_old_figures_until_one_can` in `tests/api/test_console_in_trouble.py`.
