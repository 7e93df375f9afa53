# A `cache.add` that followed no miss outlasted an eviction

**Found by** a review of [the earlier fix](eviction-spared-an-added-entry.md).

**How it showed.** A reader called `cache.add(key, query())` between a writer's `delete` and its commit. The old rows were served until the entry's timeout.

**Cause.** The eviction at the commit took every such entry for a lock.

**Fix.** It voids any that depends on a table, unless the request had deleted what it had itself added, as a lock's holder does. A voided entry keeps its key, and the request or job that added it still finds it. So a lock that one request takes and another releases still excludes, and its next holder still sees its token.

**Cost.** One more call to Redis for each `delete` in a transaction. Others miss such a lock with `get`. A request that adds data with no miss and then deletes it makes exactly a lock's calls, and is taken for a lock's holder.

**Test.** See `an_eviction_voids_what_was_added_with_no_miss` and the case after it, in tests/adoption/answering.py.
