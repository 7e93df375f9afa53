# A burst of uploads took memory that no budget counted

**Found by** CI, once: 800 stalled uploads grew a web process by 292 MiB, where 288 are promised. It had passed on quieter runs.

**How it showed.** With the process paused while 1,500 clients each sent up to 400 KiB, it grew by 415 MiB. So the test was right, and the bound depended on how busy the machine was.

**Cause.** In one turn, the event loop reads from every connection until aiohttp pauses it, at over half a MiB. A request is admitted or refused only when its handler runs, in a later turn.

**Fix.** Connections read into one shared buffer, which shrinks to 4 KiB once a turn has read 16 MiB. The same burst then took 47 MiB, and the 800 uploads 98 where they had taken 179 (one run each).
Counting those bytes against the lobby would have dropped clients that were moving. Pausing every connection would have let the first few starve the rest.

**Cost.** Two more Python calls for each read from a socket. TLS has [buffers of its own](slow-clients-over-tls.md).

**Test.** `test_uploads_that_all_arrive_while_the_process_is_busy` in tests/lorewiki/test_memory.py.
