# A stranded write was dropped for a later one that had never seen it

**Found by** the simulator's rule `custody`, in two existing tests, on its first run.

**How it showed.** Each site had gone on alone in turn, and written the same key. A later failover listed both writes. The repair replayed the later one, and dropped the earlier with no conflict.

**Cause.** All the writes under one line were taken for one history, in which the newest replaces the others.

**Fix.** Across epochs, a write replaces another only if no move and no void range lies between them. Otherwise the older one becomes a conflict.

**Cost.** A site that writes alone and changes its scribe can leave a needless conflict.

**Test.** `test_what_the_earlier_site_wrote_alone_is_listed_though_it_takes_over_before_it_has_rejoined` and `test_a_loss_from_a_voided_history_is_repaired_when_its_site_takes_over_again` in tests/simulation/test_rival_histories.py.
