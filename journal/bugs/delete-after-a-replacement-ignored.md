# A delete that followed a replacement's commit did nothing

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** A request waited on a row's lock for one that replaced a file, and then deleted the file. It got 204, and the file was served for good.

**Cause.** The lock goes at the commit, before the key is written. So the second request noted the old version, and its conditional delete then spared the new one.

**Fix.** A delete first waits until a committed replacement has written its key.

**Cost.** It takes 10 s of waiting for a dead process, so the first delete after such a death is that slow, and a replacement that stalls for longer can still outlast the delete.
Two replacements that overlap with no lock still leave one request with 504 and its rows beside the other's bytes. Neither case has a test.

**Test.** `tests/adoption/test_django_answers.py`, `a_delete_waits_for_a_replacement_that_has_committed`.
