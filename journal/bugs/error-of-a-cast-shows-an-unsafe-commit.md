# An error quoted a commit that a failover then undid

**Found by** an independent check of the gateways, beside K128.

**How it showed.** A cast to `regclass` failed with 42P01, and its message quoted a row that no other place had heard of.

**Cause.** The SQL gateway took all of class 42 for errors of syntax, which tell nothing of rows. Casts and dynamic SQL raise them too.

**Fix.** Such errors wait as rows do, as they already did in Django.

**Cost.** One more query after each such error.

**Test.** The `cast` cases in tests/adoption/test_unsafe_reads.py.
