# A lone write that began with a comment was refused

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** An autocommit `INSERT` after `/* */` or `--` raised the database's refusal.

**Cause.** The Django backend knew a write by its first word.

**Fix.** It skips comments, and runs a statement again through the guard if the database refuses it as a bypass. This had been done before the bug was
listed.

**Cost.** None.

**Test.** `tests/adoption/test_django.py::test_a_lone_statement_writes_through_the_guard_however_it_begins`.
