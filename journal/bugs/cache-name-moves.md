# Edits were stale after the cache's name moved to a new server (K108)

**How it showed.** The old server kept running, and processes were restarted one at a time. One with an open connection served old text for acknowledged edits, at the writer.

**Cause.** Processes compared the spelling of `cache.nodes`, which was the same for both servers.

**Fix.** The node's auditor [claims a server in the journal](../cache-servers.md).

**Cost.** The first start of this release empties the cache. A cache node that restarts while its auditors are down costs each batch of writes two more round trips until they are back.

**Test.** The last test of tests/guard/test_cache_lists.py.
