# K176: a refused insert was first told that it was complete

**Found by** an independent check of the SQL gateway.

**How it showed.** postgres.js 3.4.7 reported success for 22 of 852 autocommit inserts that a switch had refused.

**Cause.** At a refusal the gateway dropped only a simple query's CommandComplete. An extended query's was still held, and went out ahead of the error.

**Fix.** The error of an implicit commit takes the place of the last statement's success. A client that sends Flush before Sync has asked for that success, and still gets it, as from PostgreSQL.

**Cost.** None measured.

**Test.** `test_a_refusal_takes_the_place_of_an_extended_querys_success` in tests/gateway/test_connections.py.
