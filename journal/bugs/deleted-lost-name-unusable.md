# A lost Django file that was then deleted kept its name taken

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** A failover lost a file, and the application deleted it before the rejoin. Every later `save` of that name returned another.

**Cause.** A name stayed taken unless its newest lost put was restored. The application's delete was not told from that of a give-up, after which a row may still name the file.

The same query had the opposite fault. A file whose key had crossed without its body has no lost put. Once it was given up, another upload could take its name, and be served under the old row.

**Fix.** A give-up's tombstone has data, and an application's has none. A name is taken while its key has the first kind, and free once the second kind is newer than its lost put.
A transaction that deletes a given-up file may save another under its name.

**Cost.** None.

**Test.** In `tests/adoption/test_django_answers.py`, the end of `test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`.
