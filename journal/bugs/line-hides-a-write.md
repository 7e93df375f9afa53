# A key's line hid its other lost writes

**Found by** independent checks of the known limits and of actors, on labs (K148).

**How it showed.** A write that was given up was in no report, since an older conflict was its key's line. A search for the first of two actors found nothing.

**Cause.** Filters and searches saw only the one line of each key.

**Fix.** A search, and the filter for `given_up`, look at every write. A line's note names its key's other writes that were given up. The totals still count keys.

**Cost.** One more query for each page of a report.

**Test.** `test_a_keys_line_names_a_write_that_was_given_up`, in tests/simulation/test_lost_keys.py. Also `test_a_search_and_the_list_of_what_was_given_up_find_a_write_behind_its_keys_line`, in tests/api/test_http.py.
