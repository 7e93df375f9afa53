# Probes passed over an old cache that refused to be emptied

**Found by** an independent check of the gateways, beside K193 and K195.

**How it showed.** The cache came back from an old snapshot, and served reads but refused writes. All 60 probes gave 200. Apart from that, `redis://HOST?1`, a slip for `/1`, emptied database 0.

**Cause.** Every error was taken for a silent cache, which gives nothing out. The client drops an option that has no value.

**Fix.** A refusal makes the gateway forget that it has emptied the cache. A URL with an option that has no value is refused.

At first every refusal counted, and a second check showed that a long script in the cache then stopped the site's SQL. A server that says `BUSY` answers nobody, so that does not count.

**Cost.** While the cache refuses the gateway's script, the gateway passes no query.

**Test.** `test_no_probe_passes_over_an_old_snapshot_that_cannot_be_emptied` in tests/adoption/test_gateway.py, and tests/gateway/test_cache_urls.py.
