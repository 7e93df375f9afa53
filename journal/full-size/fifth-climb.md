# The fifth climb

Each rung's question was written before its machines were started. Both rungs have the product's defaults.

## Four full cells

**Question.** About 120 bugs have been fixed since [the fourth climb](fourth-climb.md), and none of those fixes has run beside real amounts of data. Does any of them break or slow a full cell?
Does each cell compare its stores within five minutes, on cold disks and under load, and what does it wait for? Does the benchmark's new order get to its end with no help by hand?
One machine cannot hold ten million files in each of several cells, and four are the fewest that spread their content over Cassandra's ring.

## The full size

**Question.** Does the code that ships keep all fifteen rules at the brief's size, with 1% of the machines lost *during* a switch?
Are the stores of the slowest of forty cells compared within five minutes, and does a move still wait for its sickest machine? Only here are fifty machines starved at once, and only here do the central roles serve 240 guards.

## The benchmark's changes

| Change | Why |
| --- | --- |
| The rule `cells_go_on` fails a run in which one cell refuses a kind of write for 60 s. A dead writer excuses nothing once the failover has been ordered. | A cell took no write for 111 s in the third climb, which passed. |
| The rule `stores_compared` fails a comparison that ends after five minutes, or only once the load has stopped. It goes by the clients' record of their writes. | The third climb's took 22 minutes, and ended with no load. By these two rules that run failed. |
| The switches and the lost machines come before the emergency. | No switch then waits five minutes for the old site's web processes to fill. The price is a longer survey, and so a larger backlog for the rejoin. |
| A `rejoin` that needs attention fails the run, and is given again at once. | It had taken a hand. |
| A shard's replica does not take over from a slow primary while its rows are loaded, and the run stops if a loader's machine leaves. | That had cost 155 core-hours. |
| The record keeps what the auditors, controllers and scribes log of their own work. | Three of the fourth climb's causes had to be inferred, since the logs went with the machines. |
| `--away-until-compared` keeps the old site off until the stores are compared. | The walk through the links is skipped once the rejoin has closed every finding. |

The study also proposed settling the conflicts before the last reads. The checker now accepts a page that waits for a listed conflict, and settling 8,000 one by one would take longer than the reads.
