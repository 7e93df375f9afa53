# A row named the file that its transaction had replaced

**Found by.** An independent check of the fixes to Django's storage.

**How it showed.** A transaction called `delete(name)` and `save(name)`, and its process died just after the commit. Its rows were there, and the name gave the old bytes for good.

**Cause.** Only the process knew of the replacement that it was to make after the commit.

**Fix.** The new bytes are stored under a name of their own before the commit, and one of the transaction's rows says that this file stands in for the other. A trigger notes that
wherever the row arrives, and the storage reads through the note until the key itself is written. A transaction that is undone takes its note with it.
[The options](../django-answers.md#a-file-that-keeps-its-name) has what else was weighed.

**Cost.** A replacement is stored twice, and takes a put and a delete more. Each read of a file asks the database twice more. A process that dies before the commit leaves
the staged file, as it leaves any upload. A transaction that leaves no row to carry the note writes one again unchanged, and so crosses the link.
If the process dies, only Django's storage and `adopt --remove` follow the note: the guard's own `get` and `delete` see the key alone.

**Test.** `tests/adoption/test_django_answers.py::test_a_row_never_names_the_file_that_its_transaction_replaced`.
