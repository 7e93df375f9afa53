# Django processes of 0.3.0 and of this release keep separate caches

**Found by.** A reading of the cache's keys, and then a lab.

**How it showed.** With both at the writer, each still served an entry that the other had deleted, and `add` succeeded once in each. Processes of 0.4.0 shared their entries with this release.
Deleted rows void the entries of all releases alike, since the tokens are in the database.

**Cause.** 0.4.0 added a field to each entry, and so gave the keys another prefix. It also changed how the era is worked out.

**Fix.** None. These were weighed, and none was built:

| Option | Verdict |
| --- | --- |
| Go back to the old keys | It splits this release from 0.4.0 instead. |
| Also delete the old key at each change | An eviction by the old process, whose stale entry outlasts the upgrade, would still miss. |
| Keep a marker under the old key, and serve an entry only while that is there | It doubles every site's keys for good, since nothing tells a guard which releases hold leases. Locks and counters would stay apart. |

The [upgrade steps](../../docs/deployment.md#upgrade) keep the two releases from running together at the writer. At the standby they may, since there every change voids the entries that had read its table.

**Test.** `tests/adoption/test_django_answers.py::test_an_earlier_release_s_eviction_reaches_this_one`, which is expected to fail for 0.3.0.
