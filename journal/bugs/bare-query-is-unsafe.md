# A query outside the guard can show a commit that a failover undoes

**Found by** a reading of the ways to read an adopted table.

**How it showed.** A row was committed just after its site had been cut off. A query on a program's own connection, outside `guard.transaction`, returned it.

**Cause.** PostgreSQL shows a commit at once, and other places hear of it later. The gateway, Django and a `transaction` block hold an answer back until they have. No code of ours runs after a bare query.

**Not fixed.** We tried nothing, since only the caller can wait between the query and the use of its answer. A program must read inside `guard.transaction`, or through the gateway.

**Test.** The case "own connection" of `test_a_commit_that_no_other_place_has_heard_of_is_not_shown`, in tests/adoption/test_unsafe_reads.py, is expected to fail.
