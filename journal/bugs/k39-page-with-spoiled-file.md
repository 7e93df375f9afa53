# K39: a page was served though its file was spoiled

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** With other bytes of the same size, the page answered 200 until someone read the file. With rot on the
disk it did so for good.

**Cause.** A listed file over 4 KiB was only asked for by name.

**Fix.** It is hashed when the cache does not vouch for it. This was mended in the work that followed 0.4.0, before the
bug was listed. A file that cannot be read now also loses its cache entry when the scrubber finds it.

**Cost.** The first read of a page reads its files.

**Test.** tests/deletes/test_audit.py, `test_a_page_is_unavailable_while_a_large_file_that_it_lists_is_corrupt`.
