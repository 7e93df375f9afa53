# A give-up made a withdrawn file public again

**Found by** an independent check of uploads and public files (the second half of K299).

**How it showed.** A public file was copied onto itself as `private`, and a failover lost that write. After `reconcile --give-up-on`, the gateway served the file to anyone.

**Cause.** A give-up uncovered the older revision, or wrote it again, with its old ACL. It could do so in three ways: by ending the lost write's finding, by rolling back a row that had no body, and by replaying an earlier lost put.

**Fix.** What a give-up leaves is public only if the row of each write that it gave up is at hand, and is public. Otherwise the older bytes are written again as private before the finding ends, and the report's line says `and made private`. A replay beneath a write that was given up is always private.

The intent could have carried the ACL, so that a lost public write left its file public. That needs a new field in the journal and in each database's record of losses, and was not built.

**Cost.** A public file whose lost write was public too answers 403 after a give-up, if that write's row is gone, until it is copied onto itself as `public-read`. Each such file is stored once more.

**Test.** `test_giving_up_a_lost_change_to_private_does_not_make_the_file_public_again`, in tests/adoption/test_public_files.py, and tests/simulation/test_given_up_acls.py.
