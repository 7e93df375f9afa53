# A slow store made a failover write its report again, and a slow database ended a rejoin

**Found by** the runs at the full size, and a study of their records.

**How it showed.** One cell finished its report after 6.8 s and again after 15.9. In the simulator, a report whose looks took 1.4 s never ended. A rejoin ended `needs_attention` after 378 s, since a database gave no answer in 5 s.

**Cause.** The controller gave a store 1 s to show that it had not gone backwards, and took silence for a loss. A repair passed a cell over at its first failed count.

**Fix.** Both wait for a second try, of 10 and 8 s. [The account](../emergency-at-size.md) has the other changes.

**Cost.** A cell that is really dead delays a repair's end by 8 s, and by as much for each pass in which rows wait for its keys.

**Test.** tests/simulation/test_slow_cells.py.
