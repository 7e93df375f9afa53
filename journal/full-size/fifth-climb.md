# The fifth climb

Each rung's question was written before its machines were started. Both rungs have the product's defaults.

## Four full cells

**Question.** About 120 bugs have been fixed since [the fourth climb](fourth-climb.md), and none of those fixes has run beside real amounts of data. Does any of them break or slow a full cell?
Does each cell compare its stores within five minutes, on cold disks and under load, and what does it wait for? Does the benchmark's new order get to its end with no help by hand?
One machine cannot hold ten million files in each of several cells, and four are the fewest that spread their content over Cassandra's ring.

At `8d51ba18`, on 34 machines, for 51 core-hours ([run-four-cells.json](run-four-cells.json)). **All fifteen rules passed,** over 90,771 writes, with no help by hand. The hosts stole 3 to 7% of the time.
The link had the full size's 1,000 Mbit/s, for a tenth of the traffic. The old site stayed off until the stores were compared.

| The worst pause | Puts open | The report | Rejoin | The stores are compared | The survivor's reads | The longest refusal in a cell |
| --- | --- | --- | --- | --- | --- | --- |
| 0.53 s | 1.1 s | 1.5 s | 23 s | 212 s | All served | 4 s |

Two machines were lost during a switch, which was done all the same. The walk through the links began only after the slowest cell's files, and the walks spent half their time waiting for their samples. [Both were changed](../comparing-in-five-minutes.md) before the next rung.

## The full size

**Question.** Does the code that ships keep all fifteen rules at the brief's size, with 1% of the machines lost *during* a switch?
Are the stores of the slowest of forty cells compared within five minutes, and does a move still wait for its sickest machine? Only here are fifty machines starved at once, and only here do the central roles serve 240 guards.

At `e802d49b`, on 254 machines, for 739 core-hours ([result.json](result.json)). **It failed one rule of fifteen: the stores were compared after 353 s.** The thirteen older rules held over 1,384,984 writes, and so did the new one for cells.
Both sites agreed with the clients on all 1,075,264 written keys, and the five planted losses were found. In the steady phases 115 of the sites' 250 machines had over 10% of their time stolen, and 32 over 30%. The third climb had 119 and 37.
We cut and restored the power when the run asked, and read logs and free space. Nothing else was done to it. Loaded pages had 2 KB, and loaded files after the first million 256 bytes.

| | The third climb | The aim | This run | What stands in the way |
| --- | --- | --- | --- | --- |
| 1% of the machines lost | Between switches | In one | In one, which aborted cleanly at its drain timeout of 15 s. The next was done. | No switch was tried while they stayed off. |
| The longest that a cell took no write | 111 s | 60 s | 16 s | |
| The stores are compared | 1,301 s | 300 s | **353 s** | 38 cells had ended by 286 s. See below. |
| The complete report | 16 s | 6 s | **6.2 s** | The promotion took 2.3 s and the report 3.1. All cells now end within 0.3 s of the median. |
| A switch's pause | 2.3 s | 1 s | **0.7 and 2.0 s** | In the worse one the fence took 0.6 s, the rest of the drain 0.4, and the opening 1.0. Deletes paused longest; pages did for 1.3 s. One starved cell's first put came after 5.4 s. |
| A switch, from its command | 33 and 48 s | 20 s | 17.5, 17.6 and **22 s** | Rounds of the drain, which wait for the slowest database |
| Puts are answered | 2.0 s | 1.5 s | **1.7 s** | The promotion, which records the losses before it opens |
| Rejoin and repair | 82 s, for 1,085 MB | 60 s | **78 s,** for 2,509 MB | The content caught up last, after 69 s. The old site had been away for 330 s, and not 130. |
| The survivor's reads served | 99% | 99.5% | **97.4%** | Fronts that shed reads. Four cells had two thirds of the failures. |

| Seconds | Starting the machines, and copying | Loading | Filling | Warm-up and steady | Two switches | Lost machines | The emergency | The last reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Taken | 400 | 489 | 190 | 44 | 54 | 149 | 461 | 412 |

| What it showed, worst first | The evidence |
| --- | --- |
| **A walk that leaves a starved auditor swamps the machine that it comes to.** | After 13 s, cell 24's walk went to cell 25's auditor, whose machine also has that cell's primary and a Garage node. It had 2% stolen, and then 3% idle. The guest walk ran at 69,000 names a second, and cell 25's own at 10,000, until the guest ended after 156 s. Cell 25 ended last, after 332 s. |
| A cell with two starved machines is late anyway. | Cell 14's front had 40% stolen and its replica's machine 30%. Its walk ran at 33,500 names a second, and ended after 308 s. |
| **The survivor served fewer reads than before.** | 5.0% failed in its first 10 s and 3.7% in the next 216, nearly all shed. Then 1.2% and 0.9% did, as the comparison thinned out. Cell 14 alone had a third. The survey and the comparison ran together, so we cannot say which cost more. The third climb's comparison had brakes, and lost 0.8 to 2.2%. |
| Three of the survivor's cache nodes were emptied, for missed evictions. | They were those of cells 14, 15 and 32, from 60 s after the failover. Cell 14 thus lost its node and its spare, as [every cell did](../reads-after-a-large-loss.md) in the fourth climb. It had begun to shed reads before that. |
| After the last cell's files, the verdict took 21 s more. | The links took 3 to 6 s, nearly all waiting for the reports. We did not trace the rest. |
| A spare scribe replaced a live one during the rejoin. | Its machine had 32 to 35% stolen, and its keeper fell silent in the same seconds. The site refused writes for 1.1 s at most. No scribe gave way by [the new rule](../starved-machines.md), which needs 40%. |
| Replicas took over from ten primaries that had not lost power. | Three were starved, and seven did not answer. In one shard it happened twice within 30 s. |
| Six replicas' disks had under 1.7 GB left after the load, and one 0.4. | As in the third climb. A longer run needs larger disks. |

**What to do next.** A moved walk must take only the processor time that its new machine has to spare. That would have left cell 14, 8 s late before the links, for which only a lighter comparison helps.
The comparison must also yield to a front that sheds reads. Neither was changed after this run.

Our wrong guesses:

- We expected the new order to save 100 core-hours. The last reads then met a site that was still filling, and took 412 s, where the third climb's took 194. The survey took 212 s, for twice the keys. That used up most of the saving.
- We took moving a walk for a pure gain. It had run only on a lab, where no machine has a limit of its own.
- We first took both late cells for starved ones. The counters say otherwise of cell 25.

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
