# K151: a database user with no grant deleted any file

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** The user called `note_files`, and a file and a page then answered 404 at both sites.

**Cause.** PostgreSQL lets everyone execute a new function. This one ran with the harness's rights, and never checked its caller.

**Fix.** The installer revokes everything, and grants a list. A note needs the guard's [proof](../access.md).

**Cost.** One more query for each commit, and for each note.

**Test.** `test_no_part_of_the_schemas_lets_a_user_in` and `test_the_upgrade_closes_what_the_release_left_open` in tests/adoption/test_access.py.
