# The cache served a row to the request that had deleted it

**Found by.** An independent check of the clients.

**How it showed.** An `on_commit` hook, or an exempt view, read a cached list after its delete was committed. The list had the deleted row.

**Cause.** Entries were compared with the tokens from the request's start.

**Fix.** After a commit, they are compared with the tokens that the request then fetches for its era.

**Cost.** A request misses even its own entries if they depend on a table from which it has since deleted.

**Still open.** A transaction that deletes a row and creates another with its primary key is carried as an edit, which changes no token at the writer. A fix would have the triggers and the journal carry a delete and an insert of one key. It was not built.

**Test.** In `tests/adoption/test_django_answers.py`, `a_request_is_not_served_what_it_has_deleted`. `test_a_delete_voids_an_entry_though_its_transaction_uses_the_key_again` is expected to fail.
