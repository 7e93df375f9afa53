# Restoring the writer's database destroyed a conflict at the standby

**Found by** an independent check of the operator's tools.

**How it showed.** After the restore the conflict was listed again, and `--keep stranded` said that both sites had lost its row.

**Cause.** The controller read the restored casebook, saw no line, and released the standby's copy.

**Fix.** Only a settled finding of that version, or the other site's recorded end, releases a loss. The findings are read after the wait for the watermarks, in databases that are whole and have not restarted meanwhile.

**Cost.** None measured.

**Test.** `test_a_restore_of_the_writer_destroys_no_conflict` in tests/simulation/test_custody.py.
