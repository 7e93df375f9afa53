# A rejoin did not put back the body beneath a lost write that stayed open

**Found by** the simulator, in seed 400503 at `5f725f2`. It has not been shown on real stores.

**How it showed.** A file's row had crossed before a failover, but not its body. A later upload was in flight, and its `maybe_lost` line could not be closed, since that site's keeper had lost its disk.
After three rejoins the writer still lacked the body, though the other site had it. A page that listed the file kept its open line.

**Cause.** The later write's line stands for the whole key, and a repair mended a key only once that line could end.

**Fix.** The repair also copies back the body that such a key serves meanwhile. It writes no new version, which would turn the lost write into a conflict.

**Cost.** Each pass of a repair reads the current body of every key whose lost write stays open.

**Test.** tests/simulation/test_open_losses.py fails without the fix.
