# A full copy dropped a stranded write before it had brought the replay

**Found by** the simulator's rule of custody, in seed 410685 with `--lose-data` at `23c849a`. It has not been shown on real stores, and no client lost anything in that seed.

**How it showed.** A site had been given up on, and the writer had replayed one of its stranded writes. The site rejoined by a full copy, and dropped its stranded row at the start of it.
Until the copy reached that key, the write was only at the writer.

**Cause.** A full copy takes over how the source's losses ended before it takes the rows.

**Fix.** It leaves a replayed write alone if it is stranded here. The controller lets it go once both sites have verified the replay, as after any rejoin. Rows of adopted tables are dropped as before, since an unreleased one can stop a site serving its tables.

**Cost.** Those rows and their bodies stay until the rejoin has ended.

**Test.** `test_a_full_copy_drops_a_stranded_write_only_once_it_has_brought_the_replay` in tests/simulation/test_given_up_sites.py fails without the fix.
