# The cache served a deleted file that its own replacement had read

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A request replaced a file, read it and cached it. The entry was served after the file's delete.

**Cause.** A read of the transaction's own bytes did not count as a read of the kind.

**Fix.** It does.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `a_delete_voids_what_a_replacement_read_of_itself`.
