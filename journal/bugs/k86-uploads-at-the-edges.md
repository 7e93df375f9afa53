# SIGTERM, a full temporary directory and a malformed chunk

**Found by.** An independent check of the guard, Lorewiki and the read path. The chunk was found by the check of faults that had only been reasoned.

**How it showed.** An upload got no answer after SIGTERM, a large read got 500 with the temporary directory full, and a malformed chunk got 408 after
60 s.

**Cause.** aiohttp discards all bytes once it is told to stop. The error of spooling was no store's error. aiohttp does not tell a body that its
parser has failed.

**Fix.** aiohttp is stopped only when the requests in progress have ended, or after 5 s. The read is `Unavailable`. The body gets the parser's
failure.

**Cost.** None.

**Test.** The last tests of `tests/lorewiki/test_http.py`.
