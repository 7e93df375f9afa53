# K109. A sequence with a cache handed a number out twice

**Found by** reading the code against PostgreSQL's manual.

**How it showed.** With `CACHE 20`, rows were deleted and the sequence was set back. The next insert got the deleted rows' numbers.

**Cause.** The harness counted the sequence forward with `nextval`, and assumed that each call moves `last_value`. The calls only used up the session's own cache.

**Fix.** An adopted sequence gets `CACHE 1` wherever it gets `INCREMENT BY 2`. Until then it is moved with `setval`. Counting more carefully was not enough: another session may have cached numbers while the sequence was set back, and nothing can see those.

**Cost.** `adopt --remove` does not put the cache back. It saves little beside a commit of two round trips.

**Test.** `test_no_number_is_issued_twice_by_a_sequence_that_had_a_cache` in tests/adoption/test_exactness.py.
