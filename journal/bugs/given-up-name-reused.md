# A given-up file's name was handed to another upload

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** One user's row survived a failover and her file did not. After giving up, another's upload took the name, and was served as hers.

**Cause.** The name was taken only while the loss was open.

**Fix.** A name that was ever lost is not available again, unless the same transaction deletes it first.

**A second way.** A file whose key had crossed without its body has no lost write, so only its tombstone's data says that it was given up. A failover made tombstones from the journal with no data, and so freed the name. So did a full copy, which is how a site that was given up on usually returns.
The journal needed no new field, since the delete's intent has the give-up's request and its version. Tombstones from the journal now get their data from those, and copies take the source's own. A tombstone that 0.5.0 had already stripped stays so.

**Cost.** One query for each save, and one more for each page of a full copy that has a deleted key.

**Test.** `tests/adoption/test_django_answers.py`, the last test, and tests/simulation/test_given_up_names.py.
