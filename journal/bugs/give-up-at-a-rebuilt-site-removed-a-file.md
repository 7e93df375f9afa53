# A give-up at a rebuilt site removed a file whose earlier revision the standby had

**Found by** an independent check of the core.

**How it showed.** A carried file was replaced by a bare upload, and east was lost with its disks. After a failover, a rebuild and a switch back, `reconcile --give-up-on` removed 5 files of 5. West had each one's earlier revision, whole.

**Cause.** A full copy brings only each key's head, and a give-up read the history at its own site alone.

**Fix.** A give-up looks at both sites' rows. And a repair that must leave such a key open copies the revision that it would fall back on, with its body, to whichever site lacks it. So the key can still be rolled back if either site is lost first.

**Cost.** Each repair reads both histories of every key whose body no site has, and its fallback's body.

**Test.** `test_a_give_up_at_a_rebuilt_site_falls_back_on_what_the_other_had` in `tests/simulation/test_fallbacks.py`.
