# `abort` crashed on a switch to a site that had lost its seat

**Found by** the simulator, in seeds 7340095 and 7380084 with `--newcomers`.

**How it showed.** The controller raised a `KeyError`.

**Cause.** An unfinished switch named a site that had since been replaced, and `abort` looked its scribes up among the places that have seats.

**Fix.** Such a switch counts as ended, since no scribe hands over to a site with no seat.

**Cost.** None.

**Test.** `test_abort_passes_over_a_switch_to_a_site_that_has_lost_its_seat` in tests/simulation/test_seats.py.
