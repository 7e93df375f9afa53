# `adopt` ignored an ACL that old code had withdrawn

**Found by** an independent check of uploads and public files.

**How it showed.** A public file was written again through the gateway, and old code then made it private. `adopt` named nothing, and the file stayed public.

**Cause.** Both tests for a clash compared only the headers.

**Fix.** They compare the ACL too, if the kind has `public_acls`.

**Cost.** None.

**Test.** `test_an_acl_that_old_code_withdraws_from_a_rewritten_file_is_named`, in tests/adoption/test_public_files.py.
