# An adopted file lost its headers when its delete was called off

**Found by.** An independent reading of the fixes to Django's storage.

**How it showed.** The file was served without its `Content-Type` and `Content-Encoding`, so a compressed one gave its packed bytes.

**Cause.** Calling off a delete stores the file again, and that was a plain `put` of its body. The headers are in its row.

**Fix.** The whole revision is written again.

**Cost.** One more query.

**Test.** `tests/adoption/test_django.py::test_a_compressed_file_is_served_with_its_headers_and_opened_as_before`.
