# One way to choose an auditor, which passes over a slow one

## The problem

An auditor that was stopped for 450 ms in every 500 got one switch refused after 17 s, with three healthy stores blamed, and made another pause uploads for 13 s.
Five places each chose an auditor, and each passed over only one that gave no answer. In the simulator, such an auditor at the new site aborts the switch, and a failover ends as `needs_attention`.

## Options

| Option | Verdict |
| --- | --- |
| A shorter timeout, or a ping that must be quick | A ping of 0.2 s passes the slow auditor half the time. And from outside a slow auditor looks like a busy one, so under a heavy repair all would be passed over, and the scribe would do their work. Not built. |
| Every caller pings every auditor ten times a second | It has the same fault, and costs calls at rest. Not built. |
| Ask two, and take the first answer | It doubles the copying, and a promotion must not run twice at once. Not built. |
| **The auditor declines** | Chosen. It alone can see that its loop stands still while it uses no processor time. |

It declines once three such stalls have taken 70% of the time, and only while another auditor answers. Callers treat that as silence, and so does its neighbour, which takes its duties.
So the watermarks move again too, which no choice by a caller would have done. [site/auditors.py](../src/siteswitch/site/auditors.py) is now the only code that reads the list of auditors, and a test keeps it so.

An auditor whose network is slow, and whose processor is not, is still not passed over.

## Results

`bench death --at standby --move switch`, on the lab of [database takeover](database-takeover.md#results), one run each, at load averages of 105 to 220. The pause is the longest gap for any kind of write.

| At the new site | A switch | Its pause, s | A failover | Open after, s |
| --- | --- | --- | --- | --- |
| A frozen auditor | Done | 0.58 | Complete | 1.5 |
| A slow auditor | Done | 0.56 | Complete | 2.8 |
| A frozen replica | Done | 0.45 | Complete | 5.7, of which its steps before the report took 2.5 |
| A slow replica | Done | 0.44 | Complete | 2.0 |
| A frozen primary | Done | 0.58 | | |

## What we got wrong

- The drain gave a frozen auditor the 5 s meant for a busy one. The followers stand aside meanwhile, so the new site's reads failed. It now pings first.
- Our first test made the rows lag by 2 s, which also delays copies. It failed with the fix and without.
- The benchmark first woke a frozen auditor and then checked the failover's report. The auditor stored three bodies that it had in hand, and the checker called their lines false alarms.
- Its slow nodes were [stopped for too long](database-takeover.md#what-we-got-wrong) in these runs. The tests in the simulator have exact stops.

## Neighbours that decline together

On forty thin machines, three neighbours declined during one report. All three cells went to the fourth, and ended after 11, 16 and 18 s, where the other 37 took 8. A caller now gives such a cell to the least burdened of the next three auditors.
The simulator shows the spread. It has not been timed on those machines.
