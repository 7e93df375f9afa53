# A download closed its connection without saying so

**Found by.** A reading of the web front.

**How it showed.** A file of 2 MiB, asked for with `Upgrade`, came without `Connection: close`. A client's next request then met a closed connection.

**Cause.** The connection's end was decided after the handler, when a stream's headers have gone.

**Fix.** It is also decided before they are sent.

**Cost.** None.

**Test.** `test_a_download_that_ends_its_connection_says_so`, in tests/lorewiki/test_plain_reads.py.
