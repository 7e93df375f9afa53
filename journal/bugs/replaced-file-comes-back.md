# A file that was deleted and saved again came back

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** After `delete(name)` and `save(name)` in one request, the standby served the deleted bytes under the new row, and so did the new writer after a failover.

**Cause.** The two calls became one put, which leaves no tombstone.

**Fix.** The old version is deleted, and then the new one is put. The [staged file](django-row-names-replaced-file.md) stands in between the two, and the standby answers 503 until it has the new bytes.

**Cost.** A replacement waits for a delete more.

**Test.** `tests/adoption/test_django_answers.py::test_a_lost_file_is_never_taken_for_absent_and_keeps_its_name_when_given_up`.
