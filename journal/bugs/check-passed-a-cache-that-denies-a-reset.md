# `check` passed a cache node that could not be reset

**Found by** an independent reading of changed tests: two cases about a denied `FLUSHDB` had gone with that command, and nothing had taken their place.

**How it showed.** On a Redis whose user may not run `UNLINK`, or the commands for lists, `check` found no problem. Such a node fails in a reset, or drops the notices of damaged files.

**Cause.** `check` tried only an eviction.

**Fix.** It asks the server whether the user may run each command that only a reset or a notice needs. That also finds a renamed command.

**Cost.** One more call in `check`.

**Test.** Three cases of `test_a_setting_that_would_break_it_is_named_with_its_fix` in tests/stores/test_valkey.py. The old code has no such message.
