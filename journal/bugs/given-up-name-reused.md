# A given-up file's name was handed to another upload

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** One user's row survived a failover and her file did not. After giving up, another's upload took the name, and was served as hers.

**Cause.** The name was taken only while the loss was open.

**Fix.** A name that was ever lost is not available again, unless the same transaction deletes it first.

**Cost.** One query for each save.

**Test.** `tests/adoption/test_django_answers.py`, the last test.
