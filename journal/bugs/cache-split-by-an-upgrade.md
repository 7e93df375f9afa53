# Django processes of 0.3.0 and of a later release kept separate caches

**Found by.** A reading of the cache's keys, and then a lab.

**How it showed.** With both at the writer, each still served an entry that the other had deleted, and `add` succeeded once in each. Processes of 0.4.0 shared their entries with this release.
Deleted rows void the entries of all releases alike, since the tokens are in the database.

**Cause.** 0.4.0 added a field to each entry, and so gave the keys another prefix. It also changed how the era is worked out.

**Options.** These were weighed, and none was built:

| Option | Verdict |
| --- | --- |
| Go back to the old keys | It splits this release from 0.4.0 instead. |
| Also delete the old key at each change | An eviction by the old process, whose stale entry outlasts the upgrade, would still miss. |
| Keep a marker under the old key, and serve an entry only while that is there | It doubles every site's keys for good, since nothing tells a guard which releases hold leases. Locks and counters would stay apart. |

**Fix.** Releases no longer run side by side. A process of an earlier one gets no lease, and so can neither read nor evict an entry.

**Test.** The expected failure went with the case. tests/packaging/test_upgrade.py covers the upgrade that stops the site.
