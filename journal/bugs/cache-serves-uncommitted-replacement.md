# Django's cache served a file's new bytes before their commit

**Found by.** An independent reading of the fixes to Django's storage.

**How it showed.** A transaction replaced a file, changed no row, and cached what it read of the file. Others were served that entry, even after a job's rollback.

**Cause.** The cache held back entries only for a transaction that had changed rows.

**Fix.** A change of a file counts too.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `the_cache_serves_no_replacement_before_its_commit`.
