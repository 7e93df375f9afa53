# Over a long link, the other site's database never answered a first call

**Found by.** A review of the project's own records.

**How it showed.** At a round trip of 500 ms, `explain` said six times out of six that west's stores do not answer. Each try ended after 5 s. `check` was clean.

**Cause.** Connecting, checking the database's owner and preparing the statement shared the call's 5 s. The connection was dropped at the timeout, so the next try began again.

**Fix.** If connecting takes over a second, that time is given back to the call.

**Cost.** A call on a slow new connection can take twice its limit. A silent server still fails within the limit.

**Test.** `test_a_slow_connection_takes_nothing_from_the_time_of_its_first_call`, in tests/stores/test_database_checks.py.
