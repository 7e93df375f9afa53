# A lost Django file that was then deleted keeps its name taken

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** A failover lost a file, and the application deleted it before the rejoin. Every later `save` of that name returned another.

**Cause.** A name stays taken unless its newest lost put was restored. The application's delete is not told from that of a give-up, after which a row may still name the file.

**Fix.** None has been tried. A caller that uses the name which `save` returns loses nothing.

**Test.** `tests/adoption/test_django_answers.py::test_a_lost_file_that_was_deleted_leaves_its_name_free`, which is expected to fail.
