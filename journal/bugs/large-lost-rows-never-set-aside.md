# A site that had lost large rows could never rejoin

**Found by** an independent check of the system at its limits, on 759d12a5.

**How it showed.** A failover lost 380 pages of 2 MB. At the rejoin, the statement that sets them aside was cancelled after 5.4 s, again and again, and the database grew by up to 3 GB in 40 s.

**Cause.** `PostgresRows.strand` copied a whole batch of rows in one statement, whose deadline counted rows and not bytes.

**Fix.** It asks for the rows' sizes, and moves about 16 MiB at a time, oldest first. An application's transaction still goes at one stroke, with a deadline that counts its bytes. Voiding or erasing a range, ending losses and removing old revisions now get twice the time after each try that runs out of it.

**Cost.** One more query for each batch of losses.

**Test.** `test_large_rows_are_set_aside_a_few_megabytes_at_a_time`, in tests/stores/test_postgres.py.
