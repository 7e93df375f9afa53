# A cache URL with a namespace had database 0 emptied

**Found by** an independent check of the S3 gateway (K193).

**How it showed.** With `/1/cache`, the gateway destroyed the job queue in database 0.

**Cause.** The Redis client ignores a path that is no number, and reads `/1/2` as 12.

**Fix.** The gateway and `check` refuse a URL unless all of it names one database.

**Cost.** Such a URL must be changed before the upgrade.

**Test.** tests/gateway/test_cache_urls.py, and `test_a_cache_url_with_a_namespace_is_refused`, in tests/adoption/test_gateway.py.
