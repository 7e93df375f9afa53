# K183: golang-migrate could not run, and an added key was in the application's way

**Found by** an independent check of migrations.

**How it showed.** golang-migrate truncates its table of versions, and was refused. After `--add-keys`, ADD PRIMARY KEY failed, and `SELECT DISTINCT *` removed no repeats.

**Cause.** TRUNCATE of an adopted table is always refused. A table has only one primary key, and PostgreSQL has no hidden columns.

**Fix.** The tool runs at both sites, so each can keep its own table of versions. The manual and the refusal's hint say to leave it out. We had the gateway take a one-row table's TRUNCATE for a DELETE, which worked, and withdrew that because the refusal is a promise.
The added key is dropped before an ALTER TABLE that seems to add one, and put back if it has not.
**`SELECT *` still shows the added column.** Only a view in the table's place could hide it, and migrations cannot alter a view as they would the table.

**Cost.** A statement that only seems to add a key builds the added key's index again.

**Test.** `test_a_migration_tool_can_truncate_a_table_of_versions_that_is_left_out`, `test_a_table_that_was_given_a_key_can_get_one_of_its_own` and `test_an_added_key_shows_and_tells_equal_rows_apart_as_the_command_says`, in tests/adoption/test_drafts.py. PostgreSQL has no hidden columns, so `--add-keys` says what changes before it asks.
