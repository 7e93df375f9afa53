# A Flush sent a success ahead of its commit's refusal

**Found by** reading the fix for K176.

**How it showed.** A client sent Execute, Flush and Sync together. It got CommandComplete, and then the refusal of the commit.

**Cause.** Each Flush released all that the gateway held, so the success could no longer be retracted.

**Fix.** A Flush releases nothing if a Sync has already followed it. A client that waits for the Flush's replies before it sends its Sync still gets them, as from PostgreSQL: it has not yet asked for a commit.

**Cost.** None.

**Test.** `test_a_refusal_takes_the_place_of_an_extended_querys_success` in tests/gateway/test_connections.py.
