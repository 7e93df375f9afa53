# An edit was stale while the list of cache nodes was being changed

**Found by.** A review of the project's own records.

**How it showed.** On a lab, a guard with the new list had an edit acknowledged, and one with the old list then read the version before it, at the writer.

**Cause.** A writer evicts from the nodes of its own list. A node's stored place protected only deletes, and could not tell a replaced node from its successor.

**Fix.** Each process [claims its list in the journal](../cache-lists.md).

**Cost.** While lists differ, reads go to the database, and a write can take two more round trips. So all of a site's guards must spell `cache.nodes` alike, and so must all its auditors.

**Test.** tests/guard/test_cache_lists.py.
