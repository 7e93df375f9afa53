# A `bpchar` lost its blanks, and session settings stopped the standby or the commit

**Found by** an independent check of adopted tables and Django, used as an application would, once each.

**How it showed.** A `bpchar` with no length arrived without its trailing blanks. With `quote_all_identifiers`, `array_nulls`, `xmloption` and `transform_null_equals` changed, a transaction stopped the standby. With `standard_conforming_strings = off`, the commit failed.

**Cause.** A cast to text drops those blanks. The harness's functions run in the application's session, and fixed only some of the settings that change a value's text or their own SQL.

**Fix.** Such a column is written by its type's output function, and the functions fix those five settings too.

**Cost.** The next `adopt` copies again each row that has such blanks.

**Test.** `test_values_arrive_exactly_whatever_the_session_s_settings` in tests/adoption/test_placing.py.
