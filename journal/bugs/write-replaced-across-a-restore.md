# After a restore, `rejoin` dropped a stranded write for one that had never seen it

**Found by** an independent check of the core, on a lab.

**How it showed.** A restore of the new writer lost an acknowledged edit, whose row had reached the fenced site. Someone then edited the older text, and a failover or a second restore lost that edit too. `rejoin` replayed the second, closed the first as replaced, and both sites dropped its row. Both edits had been conditional on one version.

**Cause.** A lost write counted as replaced by any later lost write of its epoch that had turned up. A restore does not end the epoch.

**Fix.** A loss from a restore, and its finding, now say where the journal stood when that restore was noticed. Only a write from before that point can replace it. Otherwise it is replayed or becomes a conflict, like any other.

The journal's state could not serve for this. It keeps only each site's last restore, which cannot tell one restore that lost two writes from two restores.

**Cost.** Some findings lack that point: those of earlier releases, those that are listed again after their database lost them, and those of writes in flight. If their site has been restored since, such a write becomes a conflict where it used to end as replaced.

**Test.** tests/simulation/test_restored_rivals.py.
