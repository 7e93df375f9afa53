# A page saved after a failover was served without its lost file

**Found by** an independent check of clients and connectors.

**How it showed.** A file's creation was lost in a failover, and a page that lists it was saved afterwards. The page answered 200 and the file 404.

**Cause.** A link to a key that had no head got version 0, and such links are never checked.

**Fix.** Such a link now takes the version of the key's lost creation, so the page is unavailable like any other that lists the file. When the loss ends with no replay, because it was given up, never committed or became a conflict, readers take the link for a dead one. They go by the key's findings, which both sites have.

Two other ways were weighed. Refusing the save would stop edits of just the pages that need mending. Giving the page a `dangling` finding as it is saved, so that a repair writes it again, leaves it unavailable for good if the process dies between the commit and the finding. A finding made during a `rejoin` would also leave that unfinished.

**Cost.** A write that lists an absent key takes one more query, and a read of a page whose file's row is missing takes two more. The page has no line in the failover's report; its file has. A guard of release 0.4.0 does not know of dead links, so if the file is given up in mid-upgrade it answers 503 for that page until it is upgraded.

**Test.** tests/simulation/test_lost_links.py.
