# Only the first address of a Cassandra host's name was tried

**How it showed.** A host whose first address took no connection was never reached.

**Cause.** The adapter resolves the name itself, and took the first result.

**Fix.** It tries each in turn, beginning with the one that last worked.

**Cost.** A silent first address costs 3 s once.

**Test.** The last test of tests/stores/test_cassandra.py.
