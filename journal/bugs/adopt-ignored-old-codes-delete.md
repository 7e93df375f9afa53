# `adopt` neither followed nor named old code's delete of a file that the gateway had written

**Found by** an independent check of the clients, on labs.

**How it showed.** New code copied a file onto itself, and old code then deleted it in the bucket. `adopt` was done, both sites served the file, and `--remove` wrote it back.

**Cause.** The first copy looked for deletes only among the files that the guard had not changed, and for clashes only among the objects that were listed.

**Fix.** Until the first copy is finished, a changed file whose agreed object has gone is named. Nothing says which came later, so it is left as it is. That it was named is recorded, so the next run goes on.

**Cost.** Such a file costs one more run of `adopt`, which names 1,000 at a time. A run that dies between recording the names and printing them does not name those again.

**Test.** `test_a_file_that_the_guard_wrote_and_old_code_deleted_is_named_once`, in tests/adoption/test_bucket_changes.py.
