# `exists` cancelled another request's delete

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A delete got 204, and both sites served the file for good. It needed only an `exists` while the file's upload was in its `on_commit` work, or after that upload's process had died.

**Cause.** The first fix of [a failed request's removal](failed-request-removes-shared-file.md) had every finder store the file again. The new version failed the delete's condition.

**Fix.** A finder only takes the upload's bookmark away. It stores the file again only if that very version is being removed.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `a_delete_is_not_undone_by_one_who_finds_the_file`.
