# Reads of one lost, much-edited page swamped the survivor

**Found by** an independent check of the system at its limits.

**How it showed.** A failover lost 10,000 edits of a page. One read of it took half a second, and 200 a second made most other requests fail.

**Cause.** Each read fetched and judged all of the key's losses and findings.

**Fix.** A read judges the newest eight losses, with only their findings, and goes on to more only if none of them withholds the key. So does the check of a link. A conditional put of a lost key still judges them all, since any may be its first try.

**Cost.** One more index of the table `losses`.

**Test.** `test_a_read_of_a_lost_key_judges_only_its_newest_losses`, in tests/simulation/test_link_rule.py.
