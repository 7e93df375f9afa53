# The third climb

Each rung's question was written before its machines were started. [The second climb](second-climb.md) never reached a failover at the full size.

## One full cell

**Question.** Does a full cell's comparison of the stores end on cold disks, in how long, and what does it wait for? What do the carried failover's report and the rejoin's catching up spend their time on?
What makes a host take time from a machine: its computing, its packets, its disk or its memory? One shared machine has warm disks and no host above it.
