# Emptying a cache node removed another program's keys

**Found by.** A review of the project's own records.

**How it showed.** On a real Redis with 40,000 keys of the harness, three keys that another program had added were gone after a reset.

**Cause.** A reset ran `FLUSHDB` unless a sample of 500 keys held a foreign one.

**Fix.** It removes only its own entries and tickets, by `SCAN`. Meanwhile the node's place is one that no list gives it, so nobody believes it. The first pass removes every old ticket, and the second whatever was filled under one. The last step fails if the server has restarted. A whole scan before `FLUSHDB` would still miss a key that came during it, and one script for the whole scan would stop the server for seconds.

**Cost.** A reset takes a call for each 2,000 keys, where it took one. The node no longer needs to allow `FLUSHDB`.

**Test.** `test_a_reset_removes_none_of_the_keys_that_another_program_added_later` and the next, in tests/stores/test_valkey.py.
