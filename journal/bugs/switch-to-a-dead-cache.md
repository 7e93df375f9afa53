# A switch went to a site whose cache could not be emptied

**Found by** an independent check of the S3 gateway (K194 and K195).

**How it showed.** The switch was done, and no site took SQL. Apart from that, a cache from an old snapshot passed the probes for half a second.

**Cause.** Only the probes asked the cache, and they believed the gateway's memory of having emptied it.

**Fix.** The gateway tries the cache and its right to `FLUSHDB` each second and at each roll call, and tells the controllers. Each probe reads the marker. A second independent check showed that the right to `SET` must be tried too, and that `FLUSHDB` empties only one node of a cluster. A cluster now refuses both scripts.

**Cost.** A probe waits up to 0.25 s for the cache.

**Test.** `test_no_switch_goes_to_a_site_whose_cache_cannot_be_emptied` and `test_no_probe_passes_over_a_cache_from_an_old_snapshot`, in tests/adoption/test_gateway.py.
