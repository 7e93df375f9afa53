# A rejoin served an edited row with a later upload

**Found by** an independent check of [the fix for missed files](row-served-with-a-missed-file.md).

**How it showed.** A site missed requests that deleted rows with their files, and uploads that took those names again. It went on alone and edited the rows. After the rejoin, both sites served five of six rows with the later upload's bytes, another user's among them.

**Cause.** The repair held a file back only if it found the note of the transaction that had deleted it. A transaction that leaves no row puts its note in any other, and a later delete of that row erases it. The repair took the lack of a note for proof that no row needed the name.

**Fix.** For a missed put that follows a missed delete of its key, the repair also looks at the rows that this site serves and whose missed writes are unsettled. If one has the file's name in it, the file becomes a conflict, as it does for a note.

| Option | Verdict |
| --- | --- |
| Keep the notes of erased rows. | A delete must erase a row's data, so they would need a new place, and a new format. Not built. |
| Hold back every reused name while any missed row is unsettled. | One conflict would make many. Not built. |
| **Look for the name in the unsettled rows.** | Chosen. |

The name may be any part of the row, so a very short one can make a conflict that was not needed. An application that derives a name, and does not store it, still relies on the note.

**Cost.** If rows were missed, up to four more queries for each missed put, and a read of the unsettled rows for each reused name. It was not timed.

**Test.** `test_a_later_upload_is_a_conflict_if_an_edited_row_still_has_its_name`, in tests/simulation/test_rows_of_missed_files.py.
