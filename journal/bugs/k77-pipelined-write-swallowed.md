# A request behind an offer to upgrade vanished

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** A PUT that followed `Upgrade: h2c` was never stored, and the next request's 201 came in its place.

**Cause.** aiohttp drops the bytes after an upgrade that it does not support, and the connection stayed open.

**Fix.** The answer to such an offer closes the connection. So does the last known answer wherever the start of the next request is in doubt.

**Cost.** A client that offers an upgrade each time needs a connection for each request.

**Test.** `tests/lorewiki/test_http.py::test_no_request_behind_an_offer_to_upgrade_gets_another_s_answer`.
