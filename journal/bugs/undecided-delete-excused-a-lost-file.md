# A delete that never committed let a page be served without its file

**Found by** seed 5 of the simulator, once [the early repair](../repair-at-once.md) had shifted its timing. The repair itself had no part in it.

**How it showed.** A page was served, and the file that it listed, which a failover had lost, answered 404.

**Cause.** A web process had journaled a delete of that file, and died before the commit. A read excuses a link while its key's delete is undecided, so that deleting a file takes no page down. It did so even where the listed version had never been here.

**Fix.** An undecided delete excuses a link only if this site has the row that the link names.

**Cost.** At the standby, a page whose file has not arrived stays unavailable until that file's delete is decided, which takes one more round trip.

**Test.** tests/simulation/test_undecided_links.py.
