# A page saved after a failover is served without its lost file (open)

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** A file's creation was lost in a failover, and a page that lists it was saved afterwards. The page answered 200 and the file 404.

**Cause.** A link to a key that has no head gets version 0, and such links are never checked.

**Fix.** None. Two were weighed, and neither was built. If the link took the lost version, the page would stay unavailable for good once the file was given up, since
only rows that have a finding are written again then. A check of such links by the reader would be passed over by filling and by the cache's entries.
The first needs the write to make a `dangling` finding too.

**Test.** `tests/simulation/test_lost_links.py`, which is expected to fail.
