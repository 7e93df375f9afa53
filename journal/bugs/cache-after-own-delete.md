# The cache served a row to the request that had deleted it

**Found by.** An independent check of the clients.

**How it showed.** An `on_commit` hook, or an exempt view, read a cached list after its delete was committed. The list had the deleted row.

**Cause.** Entries were compared with the tokens from the request's start.

**Fix.** After a commit, they are compared with the tokens that the request then fetches for its era.

**Cost.** A request misses even its own entries if they depend on a table from which it has since deleted.

**A second way.** A transaction that deleted a row and created another with its primary key was carried as an edit, which changed no token at the writer. We thought that the journal would have to carry both a delete and an insert.
It need not, since every arrival changes the standby's token already. Any `DELETE` that matches a row now changes the writer's.

**Tests.** In `tests/adoption/test_django_answers.py`, `a_request_is_not_served_what_it_has_deleted` and `a_delete_voids_an_entry_though_its_transaction_uses_the_key_again`.
