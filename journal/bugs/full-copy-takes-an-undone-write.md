# A full copy took a write that a takeover then undid

**Found by** a review of the code, and then shown in the simulator.

**How it showed.** The source's head was a commit that its replica lacked, and the replica took over during the copy. If that write was a delete, the copy kept its tombstone for good, so the standby said "not found" of a key that the writer served. If it was a put, the copy found no such row, went on, and left the key with no revision at all.

**Cause.** The copy believed every head and request that it read, though those above the source's watermark [may not be durable](../undone-writes.md). Nor did it notice that the source had restarted or been restored meanwhile.

**Fix.** After each page it has the source make all that is visible durable, and checks that the source is in the same life. Otherwise it reads the page again.

**Cost.** Two more calls across the link for each 5,000 keys. A copy waits while the source's synchronous replica does.

**Test.** `test_a_full_copy_takes_no_write_that_a_takeover_undoes` in tests/simulation/test_full_copies.py.
