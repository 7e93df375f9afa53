# A busy counter voided the entries of requests that read it

**Found by.** An independent check of the clients.

**How it showed.** Six clients read and raised one counter, and each then stored an entry. 100 of 600 entries were never served.

**Cause.** A number is read again, together with its uncommitted counts. Any difference between the two reads voided what the request stored.

**Fix.** The second read is the answer, so only an uncommitted count voids entries.

**Cost.** None.

**Test.** In `tests/adoption/test_django_answers.py`, `a_busy_tally_voids_no_entry`.
