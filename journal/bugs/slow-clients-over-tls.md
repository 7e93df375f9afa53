# Over TLS, slow clients were cut off, and took more memory than promised

**Found by** an independent check of the fixes to the web front. Our own tests of slow clients had all used plain HTTP.

**How it showed.** A steady download of 20 KiB/s with `Connection: close` ended at 4,014,080 bytes. 800 stalled uploads took 435 MiB, and 800 unread downloads 350.

**Cause.** The event loop gives a closing TLS connection 30 s, whatever its progress. Its TLS buffers were in no budget.
Counting them was not enough (412 MiB), and nor was our next guess, that a cycle kept the transport (358 MiB). aiohttp kept each refused upload's connection for two minutes after it had been dropped, waiting for the rest of the body.

**Fix.** A closing connection is dropped only once it stands still. The buffers are counted, and a lost connection ends that wait. The uploads then took 187 MiB on a server with no stores behind it, and the downloads 256 on a lab (one run each).

**Cost.** Over TLS, about 230 large uploads can be under way in a process before the next gets 503. The buffers of idle connections are still not counted, nor those that a burst fills in one turn of the loop.

**Tests.** `test_uploads_that_stall_over_tls_stay_within_the_limit` and `test_a_slow_download_over_tls_outlasts_the_closing_of_its_connection` in tests/guard/test_over_http.py.
