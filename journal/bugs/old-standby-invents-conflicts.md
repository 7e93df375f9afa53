# A failover to an old standby made conflicts of ordinary history

**Found by** an independent check of the core, on a lab.

**How it showed.** A page is written, the writes are switched, and the page is edited. The standby is restored to before all that, and takes over before it has caught up. `rejoin` replayed the edit, rightly. But the older write became a conflict, or stayed open until `--give-up-on` if its revision had been collected. If the edit had arrived, the report still listed the older write as lost.

**Cause.** A lost write may be dropped only if the later one was made in the knowledge of it. The journal's state said when each site last wrote, and not whether a switch or a failover had ended that.

**Fix.** The state lists the openings of the last eight failovers. A write is replaced by a later one if no failover and no voided range lies between them. The list begins at the first epoch that this release opens, and a scribe or keeper of 0.4.0 drops it, so it errs only towards a conflict.

The record of operations could have named the switch too, but it goes backwards with the database.

The simulator's rules `custody` and `complete_report` knew only replacements by the same site. They now also accept a write that committed on top of the lost one, which the simulated database records at the commit.

**Cost.** Up to 72 bytes in each copy of the state.

**Test.** tests/simulation/test_old_standby.py.
