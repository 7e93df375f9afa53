# The second climb

Each rung's question was written before its machines were started. [The steps](README.md) are the same for all.

## One full cell

**Question.** At the product's defaults, does one full cell get through every step on cold disks and a real network, with the loss of two machines? How long does its comparison take, and what does it wait for?
Do the machines' own counters give a sound account of where the time goes? One shared machine cannot say, since its disks are warm and its counters mix all the roles.

## Forty thin cells, bare

**Question.** With nothing carried, are 60,000 lost writes among forty cells reported and repaired, and in how long? Do the puts that wait for old leases swamp the keepers, as the simulator says?
In one cell, a host kept over half of one machine's time for ten minutes. How many of ninety are starved like that, and does a run get through its phases in spite of them?

## Forty thin cells, carried

**Question.** Carried puts are the default, and have never run among forty real cells. Do the scribe and the keepers take 2,000 parcels a second through a stall and a failover, and do the new write path and the moves that wait for no lease
keep every promise there? A collapse would waste the run at the full size.

## The full size

**Question.** At the product's defaults, does the brief's site keep every promise through switches, a power cut, its repair and the loss of 1% of its machines, and where does the time go?
Forty thin cells got through every phase, carried and bare. One full cell did too, but for a comparison on a machine that had a third of its cores. Neither says how long the slowest of forty full cells takes.
