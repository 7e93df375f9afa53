# The second climb

Each rung's question was written before its machines were started. [The steps](README.md) are the same for all.

## One full cell

**Question.** At the product's defaults, does one full cell get through every step on cold disks and a real network, with the loss of two machines? How long does its comparison take, and what does it wait for?
Do the machines' own counters give a sound account of where the time goes? One shared machine cannot say, since its disks are warm and its counters mix all the roles.
