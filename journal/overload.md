# A store that is offered too much, and a web process that crawls

Each figure is from a shared machine of 32 cores, at the load average given.

## Uploads to an overloaded store

Each process always let 17 bodies go to a store at once, and each that failed went to two more nodes. Garage shares its time among all that it is given, and gives up on a call between its nodes after a second.
So it worked hard and stored almost nothing. [uploads.py](overload/uploads.py) gives three nodes a tenth of a core each, finds their capacity with a few clients, and then offers three times that for 30 s.

| One run each, load about 28 | Capacity, a second | Stored in each 3 s | Share of capacity | Median of those stored |
| --- | --- | --- | --- | --- |
| Before | 13.4 | 0 to 28 | 23% | 2.3 s |
| A window, and a budget for repeats | 7.8 | 13 to 23 | 76% | 0.8 s |

The target is 80%. We did not measure the two changes apart. The capacity was measured through the code under test, so its fall may be the window's doing or the machine's noise. By the first run's capacity, the second stored 45%.
The script now measures capacity at the store itself, and has not been run since.

[The window](../src/siteswitch/runtime/congestion.py) halves, or more, when an answer is 0.75 s late, and grows while bodies wait and answers are timely.

| A simpler design | Why not |
| --- | --- |
| Refuse whatever does not fit | After a stall at a light load the window is 1, and the next small burst would be refused by a healthy store. So bodies wait, for up to 1.5 s. |
| First come, first served | Under lasting overload each stored body would have waited the whole 1.5 s. |
| Narrow at any late answer | One stall makes every request late, and says nothing of capacity. It takes two in a row, unless other answers came meanwhile. |
| A fixed limit for lateness | A store that takes a second whatever its load would be held to one body at a time. So lateness counts from the time of a lone request. Such a store still fails some writes while the window finds that out. |
| A budget for every repeat | A node that dies with 500 uploads in hand needs 500 repeats. The budget applies only while every other node has lately failed one too. |

A body over 1 MiB and a repair's replays pass the window by.

## Reads beside a flood of writes

While writes were being refused, reads [shared their 64 places](refused-reads.md). Since then a held read takes no place, and only eight others begin in each turn. These are the writer's reads in `drill overload`, from its first refused write to its last.

| Places for reads, one run each | Load | Reads that failed | Median read |
| --- | --- | --- | --- |
| 64, shared | 59 | 69% | 0.14 s |
| 128 of their own | 39 | 29% | 0.22 s |
| **500 of their own** | 54 | 0.8% | 0.39 s |

The drill passed each time.

## A slow web process

A process that runs for 50 ms in every 500 passes its health checks, which allow a second.

| Option | Verdict |
| --- | --- |
| A short timeout for the check | It also removes a process that is only busy, whose load then removes the next. |
| **The process compares its late turns with its own processor time** | It knows whether it was working or was kept from running. Only `?prompt` fails, so the balancer can fall back on it. |

With [slow_web.py](overload/slow_web.py), six processes behind HAProxy and a load of about 90, the p99 from 2 s on was 468, 458 and 446 ms without `?prompt`, and 40, 30 and 26 ms with it. No read failed.
A process that is slow because its core is, and is never stopped for 0.1 s, is not noticed.

Writes while a cache node is away have [a page of their own](absent-cache.md).
