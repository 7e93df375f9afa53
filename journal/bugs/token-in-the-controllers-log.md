# K159: a token was written to the controller's log

**Found by** an independent check of the commands.

**How it showed.** A request whose token ended in a carriage return got 400, and the log had the token.

**Cause.** aiohttp logs its parser's error, which quotes the line.

**Fix.** Every HTTP server logs through one filter, which keeps only the error's class.

**Cost.** The log no longer says which line was malformed.

**Test.** `test_the_log_of_a_malformed_request_holds_no_token` in tests/api/test_http.py.
