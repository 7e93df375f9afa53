# A lost replay undid deletes and overwrote edits

**Found by** an independent check of interrupted repairs, at `35bcc30`. It came with `9308d37`.

**How it showed.** The writer lost power during a `rejoin`. The next repair served 166 of 300 deleted pages again and overwrote 175 newer edits, in the worst of six runs. It listed no conflict, and exited 0.

**Cause.** A replay that was bound to fail was in flight, and so was listed as maybe lost. The repair let the stranded write stand in for it, under the replay's version, and the delete lay below that. `--keep stranded` compared the last delete with the same version.

**Fix.** A replay keeps the [basis](../basis.md) of the write that it repeats, and the database refuses it. The write and its lost replays make one conflict. `--keep stranded` goes by where the contents were first written.

**Cost.** A write that had been replayed becomes a conflict if its replay is lost and the key has changed.

**Test.** `test_a_lost_replay_crosses_no_later_write_and_leaves_one_conflict`, in tests/simulation/test_second_faults.py, fails in all nine cases without the fix. Three of them use losses as 0.5.0 stored them.
