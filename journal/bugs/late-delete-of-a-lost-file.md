# A late delete of a lost file removed its replacement

**Found by.** A reading of Django's storage.

**How it showed.** A transaction deleted a lost file and stalled after its commit. Another uploaded the file anew, and the first then removed that.

**Cause.** A lost file has no version, so [its delete was unconditional](delete-of-lost-file-ignored.md).

**Fix.** It is conditional on the key being absent, or on a version that has the lost bytes, which a repair has brought back.

**Cost.** One look-up more.

**Test.** `tests/adoption/test_django_answers.py::test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`.
