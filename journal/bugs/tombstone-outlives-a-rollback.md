# The delete of an absent file outlived its rollback

**Found by** an independent check of the fix for K121. No release had it.

**How it showed.** After an incomplete failover, a view deleted a file that only the old site had, and then raised. After the rejoin that upload was gone at both sites.

**Cause.** The tombstone was written at once, on the belief that it replaced no file.

**Fix.** It is written after the commit.

**Cost.** A process that dies just then leaves such a delete undone. It has not been acknowledged.

**Test.** See `a_rollback_leaves_no_tombstone_for_an_absent_file`, in tests/adoption/answering.py.
