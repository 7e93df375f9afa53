# A held response skipped the application's login

**Found by.** A review of the project's own records.

**How it showed.** A `Front` that asked for a cookie in `answer` gave a plain GET of a held page 200 without one.

**Cause.** The quick way never calls `answer`. Lorewiki has no logins and the guard over HTTP holds no responses, so neither was affected.

**Fix.** A `Front` that overrides `answer` does not use the quick way. Passing requests with `Cookie` or `Authorization` to `route` would not do: the request that must be refused has neither. `wanted` still declares a response the same for everybody, so a check in `route` does not cover it.

**Cost.** Such an application's reads all go through aiohttp.

**Test.** `test_a_front_that_asks_for_a_login_serves_no_held_page_without_it`, in tests/lorewiki/test_plain_reads.py.
