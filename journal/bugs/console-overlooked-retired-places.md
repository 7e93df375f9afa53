# The console overlooked a retired place (K341)

**Found by** an independent check of the console in a browser.

**How it showed.** A retired site was not shown, the header still linked to it, and its own console said that no controller answered. History did not name the place of a `place` order. A guest's time left read 1,328 s, three seconds before the end.

**Cause.** The header was drawn once, and a refusal was shown as silence. The time came from the bytes of the last 5 s, in which only small bodies had ended while the large ones were in flight.

**Fix.** The header follows the seats, Overview lists the retired places, and a controller's refusal is shown in its own words. History names the places. No time is given while the estimates by keys and by bytes are over five times apart.

**Cost.** `status` gives no time left while the sizes are that uneven.

**Test.** `test_each_screen_goes_on_following_the_status_through_a_change_of_seats` and `test_history_names_the_places_that_were_traded` in `tests/api/test_console_in_trouble.py`, and `tests/cli/test_logs.py`.
