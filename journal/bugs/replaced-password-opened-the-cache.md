# A password that had been replaced still opened the application's cache

**Found by** an independent check of [the cache's fence](../cache-fences-itself.md), before any release had it.

**How it showed.** After the server's password and the gateway's URL had changed, the user that the gateway makes took the old password until the server restarted.

**Cause.** `ACL SETUSER` adds a password to those that a user has.

**Fix.** The same command first removes them all.

**Test.** `test_a_password_that_was_replaced_no_longer_opens_the_cache`, in tests/gateway/test_fenced_cache.py.
