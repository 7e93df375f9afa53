# K183 (open): golang-migrate cannot run, and an added key changes the application's SQL

**Found by** an independent check of migrations.

**How it showed.** golang-migrate truncates its table of versions, and was refused. After `--add-keys`, ADD PRIMARY KEY failed, and `SELECT DISTINCT *` removed no repeats.

**Cause.** TRUNCATE of an adopted table is always refused, as the manual promises. PostgreSQL has no hidden columns.

**Fix.** None has been tried. The manual says to leave that table out, and to drop the added column when the table gets its own key.

**Cost.** None.

**Test.** Two strict expected failures at the end of tests/adoption/test_drafts.py.
