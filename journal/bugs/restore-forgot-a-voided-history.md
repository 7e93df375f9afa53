# A restore forgot the deletes and the requests of a voided history

**Found by** reading the fix of [an earlier bug](copies-crossed-a-voided-history.md), and then shown in the simulator.

**How it showed.** One site went on alone, and the other rejoined. The writer's database was then restored from a backup made before the rejoin.

1. A resend of one of the other site's writes took effect again. It undid a delete, or deleted a later edit.
2. With no resend at all, a key that the other site had deleted had its old row as its head again. We had only looked for the first fault.

**Cause.** The rejoin wrote those tombstones and requests straight into both databases. A restored database is made whole from the journal, which had neither.

**Fix.** The rejoin first puts them in the journal, as `Records.upheld`, and each site's auditors apply them with the other deletes. It admits the other site only once both have published watermarks above them,
so a backup that lacks any is seen to have gone backwards.

To copy them from the other site after each restore would have needed no new record. But that site may be down then, and a restore must not wait for it.

**Cost.** A rejoin after an incomplete report makes a few more entries, and waits for one more round of watermarks.

**What stays.** A rejoin that release 0.5.0 or an earlier one made left no such record. Take a new backup after the upgrade.

**Test.** Four cases of tests/simulation/test_voided_restores.py fail without the fix.
