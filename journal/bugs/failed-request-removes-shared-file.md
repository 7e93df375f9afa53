# A failed request removed a file that another request's row named

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** Two requests sent one file, named by its hash. The second found it with `exists` and committed a row. The first then failed and removed it.

**Cause.** The removal assumed that no row could name the file yet, though others could see it.

**Fix.** A request notes in the database that it may still remove a file. Whoever else asks `exists` meanwhile stores the bytes again, and the removal, which is conditional on its own version, leaves those. Never removing a file would have let a refused upload be seen.

**Cost.** Two local writes in a request that saves a file, and two look-ups more in an `exists` that finds one. Code that learns of such a file by `open` or `size` is not covered.

**Test.** `tests/adoption/test_django_answers.py`, `a_failed_request_spares_a_file_that_another_has_found`.
