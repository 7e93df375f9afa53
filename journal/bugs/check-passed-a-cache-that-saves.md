# `check` passed a cache that saves deleted bytes to disk

**How it showed.** The manual asks for `save ""` and `appendonly no`. Valkey saves by default, and `check` read neither setting.

**The fix.** It reads both. Where `CONFIG` is hidden, it goes by whether the server has made a snapshot.

**Tests.** Two rows of `test_a_setting_that_would_break_it_is_named_with_its_fix`, in `tests/stores/test_valkey.py`.
