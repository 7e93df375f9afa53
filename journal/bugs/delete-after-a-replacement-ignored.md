# A delete that followed a replacement's commit did nothing

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** A request waited on a row's lock for one that replaced a file, and then deleted the file. It got 204, and the file was served for good. A first fix only waited for 10 s, so a replacement that stalled for longer still did that. Before `adopt` had enforced the tables it did not wait at all.

**Cause.** The lock goes at the commit, before the key is written. So the second request noted the old version, and its conditional delete spared the new one. A stalled put asked only that the key be absent, which it is again after a delete. And only an adopted row can carry a note.

**Fix.** A delete waits for a committed replacement, which it knows by its note. After 2 s it finishes the replacement from the staged file, and deletes that. A replacement reads the key's head, makes sure that its staged file is still there, and puts on the condition that the head is unchanged. So one that wakes late does nothing.

**Cost.** The first delete after a process's death can take 2 s. A replacement that no row can carry [is refused](../file-changes-as-notes.md).

**Test.** `tests/adoption/test_django_answers.py`, `a_delete_waits_for_a_replacement_that_has_committed` and `a_stalled_replacement_undoes_no_later_change`.
