# A delete that was put off destroyed a later upload

**Found by.** An independent check of adopted tables and Django, used as an application would.

**How it showed.** `delete(name)` and then `save(name)` in one Django request answered 201, and the file was gone at both sites, 3 of 3.

**Cause.** The delete waited for the commit, and then removed whatever had the name.

**Fix.** The delete notes the version that it finds, and removes only that. Its own transaction sees the name as free, and a file that it saves there
replaces that version after the commit.

**Cost.** A delete in a transaction asks the scribe and the database first. Of two requests that replace one file at once, one may get 504.

**Test.** `tests/adoption/test_django_answers.py`, `a_file_is_deleted_and_saved_again` and `a_delete_that_waits_spares_a_later_file`.
