# A removal that could never commit deleted an acknowledged upload

**Found by** an independent check of interrupted repairs, at `35bcc30`.

**How it showed.** Users uploaded files again while `--give-up-on` was removing them. The writer's database was then restored, or a failover lost the uploads. Both sites answered 404.

**Cause.** An unanswered delete is applied unless it is known to be refused. A failover looked for that proof only among the rows that had arrived, and a restore did not look at all. A client's conditional delete had the same fault.

**Fix.** The intent carries the delete's [basis](../basis.md), and any commit between that and its version proves it refused. A failover asks the database, which has the losses by then.
A restored database is not refilled until these deletes have their fates, so the scribe also reads the journal, and asks the other site if the journal has been collected.

**Cost.** After a restore with such a delete open, the scribe reads the journal from the database's mark. If it needs the other site, it waits for it, as the refill would.

**Test.** `test_a_removal_that_a_user_overtook_is_not_applied`, in tests/simulation/test_second_faults.py. Five of its six cases fail without the fix.
