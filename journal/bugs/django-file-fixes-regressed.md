# Two faults of the fixes to Django's storage

**Found by.** An independent check of those fixes.

**How it showed.** A file that `on_commit` work had saved was removed when later work raised, though a committed row named it. And with the blob store down, a new row that had
taken a deleted file's name served the old bytes.

**Cause.** A failed request removed every file saved since its last commit. A file that takes the name of one whose delete is waiting is stored only after the commit.

**Fix.** Nothing is removed once the request has taken effect. A model's field gets a new name, and its bytes are stored before the commit. A direct `save` keeps the name, since its
caller may ignore the one returned, and the old version is deleted if the new cannot be stored.

**Cost.** A process that died between the commit and such a direct replacement left [the old bytes under the name](django-row-names-replaced-file.md), which is fixed too.

**Test.** `tests/adoption/test_django_answers.py`, `a_file_saved_after_the_commit_outlasts_a_failure` and `a_field_s_file_is_stored_before_its_row_commits`.
