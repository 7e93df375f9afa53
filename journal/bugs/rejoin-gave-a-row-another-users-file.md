# A rejoin gave one user's row another user's file

**Found by** an independent check of the clients and connectors.

**How it showed.** A site that went on alone had missed an upload, and another user took that name there. The rejoin replayed the first row, and both sites served the second file as its own.

**Cause.** Django's storage did not ask whether a name had a lost upload that was yet to be settled.

**Fix.** It judges the name as a link to that upload, so the file is unavailable for both rows until the conflict is settled. One of the two rows then has to be given its file again. So a model's field now [takes no such name](row-served-with-a-missed-file.md).

**Cost.** One more query for each `open`, `size` and `url`.

**Test.** `test_a_name_is_contested_until_the_conflict_of_its_two_files_is_settled`, in tests/simulation/test_missed_files.py, and `a_name_that_two_files_contest_is_unavailable`, in tests/adoption/answering.py.
