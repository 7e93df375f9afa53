# A delete with no outcome let a page be served while its file was lost

**Found by** seed 1 of the simulator, under [its new rule for links](../one-rule-for-links.md).

**How it showed.** A file was lost in a failover, and somebody deleted it while the journal had no quorum. The file still answered 503, and its page 200.

**Cause.** A delete that might yet be refused excused any link whose pinned version was here.

**Fix.** It excuses no key that is lost.

**Cost.** None.

**Test.** `test_the_promises_hold_and_the_sites_recover`, in tests/simulation/test_seeds.py, at seed 1.
