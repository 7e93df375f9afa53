# After each site had gone on in turn, a delete stood at one site only

**Found by** an independent check of the core, on the code that followed 0.4.0.

**How it showed.** East died with deletes in flight, and west went on. West died, and east went on. After the rejoin the sites differed on those pages. Resends were acknowledged at west, and the pages came back with a switch to east.

**Cause.** West's failover applied the open deletes. East's refused them, from its own database, and voided west's epoch. The tombstones lie below that void range, so nothing carried them across.

**Fix.** At the rejoin, a site whose own epoch was voided gives the other every tombstone from the journal's start to the fork. It works in either direction. Undoing them instead was no option, since their bodies may be gone from both sites.

**Cost.** Such a rejoin reads the keys of the journal's span across the link. A delete that had no answer may take effect as late as the rejoin.

**Test.** `test_an_open_delete_that_only_the_voided_history_applied_ends_at_both_sites` in tests/simulation/test_rival_histories.py.
