# Django's cache served deleted rows after a nested `reading()` or `migrate`

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** Both sites served a deleted row that a view had read inside `reading()`, or in a process that had run `migrate`.

**Cause.** The inner scope's reads were thrown away. The connection stayed in its migrating mode for good, and noted no reads.

**Fix.** A nested scope shares the outer one's. The mode ends with the command, however that ends.

**Cost.** The command `migrate` is wrapped.

**Test.** `tests/adoption/test_django_answers.py`, `a_delete_voids_what_was_read_after_migrating` and
`a_delete_voids_what_was_read_or_stored_in_another_place`.
