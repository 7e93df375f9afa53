# `reconcile` turned a lost edit into a conflict with no rival

**Found by** an independent check of the core, on a lab.

**How it showed.** A page had a dead link, and a failover lost its next edit. `reconcile` wrote the old text again, so `rejoin` made the edit a conflict.

**Cause.** The last pass of a repair writes again each row that has an open finding and an unmet link, whatever that finding is for.

**Fix.** Except when giving up, it spares a key whose lost write may yet be replayed: the other site cannot be asked, or a site holds that write.

**Cost.** Such a key waits for the rejoin or for `--give-up-on`, as its lost write does.

**Test.** `test_a_dead_link_does_not_make_a_conflict_of_a_later_lost_edit` in tests/simulation/test_lost_links.py.
