# A failed request removed a file that another request's row named

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** Two requests sent one file, named by its hash. The second found it with `exists`, `open` or `size`, and committed a row. The first then failed and removed it.

**Cause.** The removal assumed that no row could name the file yet, though others could see it.

**Fix.** A request leaves a bookmark in the database before it saves a file. Whoever else finds the file deletes that bookmark, and the request removes the file only if it can first mark its bookmark. A finder that comes after the mark stores the bytes again, which the conditional removal leaves alone. Serving the file's URL spares nothing. Never removing a file would have let a refused upload be seen.

**Cost.** Two local writes in a request that saves a file. At the writer, `exists`, `open` and `size` ask the database up to four times more.

**Test.** `tests/adoption/test_django_answers.py`, `a_failed_request_spares_a_file_that_another_has_found`, `a_failed_request_spares_a_file_that_another_has_opened` and `a_file_that_is_found_while_it_is_being_removed_stays`.
