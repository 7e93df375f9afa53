# K42: an audit forgot unreadable bodies when its controller restarted

**Found by.** An independent check of the leads from a review of the code.

**How it showed.** It exited 0, complete and with no lines, though no site could read the file.

**Cause.** The count was kept in memory, and the cursors in the record.

**Fix.** The count is saved with the cursors, and each such body has a line.

**Cost.** None.

**Test.** tests/simulation/test_unreadable_bodies.py, `restart_the_controller_of_an_audit`.
