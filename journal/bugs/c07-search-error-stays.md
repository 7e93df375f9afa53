# C7. A search's error stayed after the database was back

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** The error replaced the lines for good.

**Cause.** The lines were loaded again only when the report's totals changed.

**Fix.** They are also loaded again at each refresh while the last try has failed.

**Cost.** None.

**Test.** `test_the_error_of_a_search_clears_when_the_database_is_back` in tests/api/test_console.py.
