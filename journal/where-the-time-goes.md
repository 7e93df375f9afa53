# Where the time goes

`siteswitch bench fleet judge` prints these tables from a run's record. [The fifth climb](full-size/fifth-climb.md), [the fourth](full-size/fourth-climb.md) and [the third](full-size/third-climb.md) describe the runs at the full size, and [the second](full-size/second-climb.md) the thin ones.

## The full size, with 0.7.1

The newest run, at `e802d49b` and the defaults, on 254 machines with 1,194 cores. It failed one rule, since its comparison was late. The switch is the one of two that paused for longer.

|  | Half; 90%; the last, s | The least, s | Computing; sending; on disk; stolen; waiting, % | Waiting for | The last |
| --- | --- | --- | --- | --- | --- |
| loading | 196.7; 270.8; 471.5 (of 240) | 109: its computing spread over every core, or its bytes over every disk, whichever is longer | 36; 6; 1; 5; 53 |  | west-meter-87: a slower machine; west-meter-124: a slower machine; west-meter-48: a slower machine |
| filling | 112.1; 156.9; 179.5 (of 237) | 1.87: a cell's texts and pages, read once from a disk | 24; 13; 1; 8; 55 | the stores' answers | west-web-90: a slower machine; east-web-111: a slower machine; east-web-113: a slower machine |
| switch: from the command | 14.96; 15.18; 19.47 (of 40) | 0.16: a round trip to fence and hand over, and one for the first put | 25; 16; 2; 13; 44 | check 4.37 s; drain 8.44 s; fence 0.57 s; drain the rest 0.37 s; open the new epoch 0.98 s; write through a guard 2.54 s | 26: a slower machine; 25: a slower machine; 35: a slower machine |
| switch: the pause | 0.9; 1.116; 5.408 (of 40) | 0.12: half a round trip to hand over, and one for the first put | 24; 16; 2; 11; 47 | check 4.37 s; drain 8.44 s; fence 0.57 s; drain the rest 0.37 s; open the new epoch 0.98 s; write through a guard 2.54 s | 26: a slower machine; 25: a slower machine; 35: a slower machine |
| failover: puts | 1.811; 2.622; 3.458 (of 40) | 0.16: a round trip to seal the old epoch, and one for the first put | 25; 12; 2; 10; 51 | check 0.15 s; seal 0.18 s; apply tombstones 2.34 s; report 3.08 s; write through a guard 0.00 s | 32: a slower machine; 31: a slower machine; 39: a slower machine |
| failover: the report | 4.941; 5.001; 5.222 (of 40) | 0.16: a round trip to seal the old epoch, and one to record that the report is complete | 29; 12; 2; 10; 46 | check 0.15 s; seal 0.18 s; apply tombstones 2.34 s; report 3.08 s; write through a guard 0.00 s | 32: a slower machine; 30: a slower machine; 8: a slower machine |
| comparing: files | 185.3; 251; 331.1 (of 40) | 1.35: a cell's index of files, read once from its three disks, with the rest beside that | 43; 17; 3; 9; 29 | the stores' answers | 25: one process with no time to spare; 14: a slower machine; 19: more work |
| comparing: content | 104.4; 191.8; 252.7 (of 40) | 1.35: a cell's index of files, read once from its three disks, with the rest beside that | 45; 17; 3; 9; 25 | the stores' answers | 33: a slower machine; 34: a slower machine; 20: waiting for others |
| comparing: links | 340.8; 341.7; 345 (of 40) | 1.35: a cell's index of files, read once from its three disks, with the rest beside that | 40; 17; 3; 9; 31 | the stores' answers | 31: a slower machine; 33: a slower machine; 1: waiting for others |
| rejoin and repair | 58.75; 61.85; 70.35 (of 40) | 20.2: two round trips, and the 2509 MB written since the stall, once over the link | 26; 17; 2; 11; 44 | check 0.10 s; save the stranded writes 1.65 s; repair 24.17 s; catch up 45.18 s; wait for west to hold the repairs 6.55 s | 21: a slower machine; 18: a slower machine; 35: a slower machine |
| lost machines: the longest wait | 0.204; 0.474; 2.531 (of 40) | 0.12: the pause of the switches that go on meanwhile | 27; 16; 3; 10; 44 | a switch, or a replica's promotion | 0: a fault; 11: a slower machine; 27: a slower machine |

|  | Reads: median; p99, ms | Page puts: median; p99, ms | The least put, ms | Computing; sending; on disk; stolen; waiting, % |
| --- | --- | --- | --- | --- |
| steady_1.0 | 13.5; 608.9 | 235.2; 1281.3 | 80 | 23; 17; 3; 14; 43 |
| steady_0.8 | 12.3; 332.0 | 207.5; 1942.4 | 80 | 24; 17; 3; 11; 46 |
| survivor | 17.4; 1217.7 | 418.3; 6145.6 | 80 | 50; 16; 3; 9; 22 |

| Phase | Times the least | The tail, from 90% to the last | What it says |
| --- | --- | --- | --- |
| Loading | 4.3 | 43% of the time | One shard's rows took over 400 s, and the next slowest 320. |
| A switch, from the command | 120 | 22% | It waits: 4.4 s for the check, and 8.4 for rounds of the drain. The same cell or two were last in most rounds. |
| Its pause | 45, and 7.5 for half the cells | 79% | The site opened within a second. One starved cell then took 4 s more over its first put. |
| A failover's puts | 22 | 24% | The promotion took 2.3 s. |
| Its report | 33 | 4% | The tail is gone. Every cell takes 5 s, so what is left is the chain of calls. |
| Comparing the files | 245, and 137 for half the cells | 24% | Listing needs 120 to 230 s on a sound cell. The last cell's machine was doing another cell's walk too, which the rule for causes cannot see. |
| The rejoin | 3.5 | 12% | Catching up took 45 s and the repair 24, with the machines 44% idle. |
| A page put | 2.6 to 2.9 at the median, and 16 to 24 at p99 | | 32 machines had over 30% stolen. |

**What stands in the way.** The tails of the report and the comparison are now small, and what is left is mostly in every cell. A listing cannot come near its least through the S3 API: [Garage's own tree](comparing-in-five-minutes.md#garages-own-tree) could, and does not ship.
A switch waits for its sickest database in each round, and opens all cells at once. A failover records its losses before it opens. Each of those is a change to the protocol.

## The full size, bare

The fourth climb, at `1ed5f06b`, had the machines, data and load of the next section, and `carry_bytes = 0`. It failed, and never came to the loss of machines.

|  | Half; 90%; the last, s | The least, s | Computing; sending; on disk; stolen; waiting, % | Waiting for | The last |
| --- | --- | --- | --- | --- | --- |
| loading | 213.9; 267.7; 767.4 (of 240) | 126: its computing spread over every core, or its bytes over every disk, whichever is longer | 39; 6; 1; 8; 46 |  | east-meter-72: a slower machine; east-meter-54: a slower machine; west-meter-72: a slower machine |
| filling | 130.1; 182.7; 215.8 (of 228) | 2.4: a cell's texts and pages, read once from a disk | 22; 13; 1; 16; 48 | the stores' answers | west-web-111: a slower machine; west-web-113: a slower machine; west-web-112: a slower machine |
| switch: from the command | 55.51; 55.84; 56.14 (of 40) | 0.16: a round trip to fence and hand over, and one for the first put | 29; 18; 2; 14; 37 | check 6.66 s; drain 41.84 s; fence 2.60 s; drain the rest 1.70 s; open the new epoch 1.92 s; write through a guard 4.83 s | 15: a slower machine; 36: a slower machine; 38: a slower machine |
| switch: the pause | 5.021; 5.345; 5.647 (of 40) | 0.12: half a round trip to hand over, and one for the first put | 28; 18; 1; 13; 40 | check 6.66 s; drain 41.84 s; fence 2.60 s; drain the rest 1.70 s; open the new epoch 1.92 s; write through a guard 4.83 s | 15: a slower machine; 36: a slower machine; 38: a slower machine |
| failover: puts | 5.8; 6.613; 8.215 (of 40) | 0.16: a round trip to seal the old epoch, and one for the first put | 29; 13; 2; 16; 40 | check 0.25 s; seal 0.33 s; apply tombstones 4.76 s; report 30.35 s; write through a guard 0.00 s | 19: a slower machine; 10: a slower machine; 9: a slower machine |
| failover: the report | 16.31; 19.06; 34.1 (of 40) | 0.16: a round trip to seal the old epoch, and one to record that the report is complete | 38; 16; 2; 14; 31 | check 0.25 s; seal 0.33 s; apply tombstones 4.76 s; report 30.35 s; write through a guard 0.00 s | 37: a slower machine; 33: a slower machine; 38: more work |
| comparing: files | 651.9; 798.3; 824 (of 15) | 1.73: a cell's index of files, read once from its three disks, with the rest beside that | 41; 20; 2; 11; 26 | the stores' answers | 15: a slower machine; 3: a slower machine; 17: one process with no time to spare |
| comparing: content | 727.1; 762.4; 818.3 (of 32) | 1.73: a cell's index of files, read once from its three disks, with the rest beside that | 41; 20; 2; 11; 25 | the stores' answers | 21: one process with no time to spare; 31: a slower machine; 2: a slower machine |

|  | Reads: median; p99, ms | Page puts: median; p99, ms | The least put, ms | Computing; sending; on disk; stolen; waiting, % |
| --- | --- | --- | --- | --- |
| steady_1.0 | 14.7; 1217.7 | 405.6; 1674.8 | 80 | 23; 17; 2; 18; 40 |
| steady_0.8 | 14.7; 1579.2 | 430.1; 1843.5 | 80 | 24; 17; 2; 18; 39 |
| survivor | 26.9; 2233.4 | 693.3; 1637.9 | 80 | 43; 20; 2; 13; 22 |

The rows for comparing have only the cells that had ended by the switch. The loading's leaves out most of one shard's second load, which was done by hand.
The rejoin has no row, since it did not end as done. By the controller's log it took 2 s to check, 6 to save the stranded writes, 334 to repair, 2 to catch up and 22 to repair again. A second `rejoin` took 37 s.
West's cores were then 41% computing, 21% sending, 11% stolen and 25% idle.

| Phase | Times the least | The tail, from 90% to the last | What it says |
| --- | --- | --- | --- |
| Filling | 90 | 15% | As before, half of all cores are idle. Twelve processes had not filled when the run went on. |
| A switch, from the command | 350 | 1% | The check fell from 18.5 s to 6.7. The drain took 42 s, of which 24 were three rounds that waited for one cell's files. |
| Its pause | 47 | 5% | The fence took 2.6 s, and waited for the same cell. |
| A failover's puts | 51 | 20% | Applying the tombstones took 4.8 s. |
| Its report | 210 | 44% | Half the cells took 16 s, for about 1,350 keys each. The last two were on slower machines. |
| A page put | 5 at the median, and 21 to 23 at p99 | | Five starved cells had 97% of the slowest hundredth. |

**What to do next, by this run.** First find why held pages go unconfirmed after a failover that loses writes. That cost over a quarter of the reads, and the repair and the comparison ran on the stores that it swamped.
Then a cell must get past one starved Garage node, which held up the drain, the fence and five minutes of copying. A cell's comparison must not halt at a fault, nor begin again at a false alarm.

## The full size, carried

254 machines with 1,194 cores, 40 million pages of 2 KB, 400 million files of which most have 256 bytes, 2,000 edits and 400,000 reads a second, at `7cd3e082` and the defaults. The run passed.
The switch is the one of two that paused for longer.

|  | Half; 90%; the last, s | The least, s | Computing; sending; on disk; stolen; waiting, % | Waiting for | The last |
| --- | --- | --- | --- | --- | --- |
| loading | 216.3; 308.7; 418.6 (of 240) | 115: its computing spread over every core, or its bytes over every disk, whichever is longer | 34; 6; 1; 8; 50 |  | west-meter-97: a slower machine; east-meter-114: a slower machine; west-meter-15: a slower machine |
| filling | 131.2; 223.3; 252.4 (of 238) | 2.31: a cell's texts and pages, read once from a disk | 20; 13; 1; 16; 50 | the stores' answers | west-web-64: a slower machine; west-web-112: a slower machine; west-web-111: a slower machine |
| switch: from the command | 29.69; 30.73; 32.04 (of 40) | 0.16: a round trip to fence and hand over, and one for the first put | 26; 17; 2; 14; 42 | check 18.49 s; drain 8.50 s; fence 0.39 s; drain the rest 1.29 s; open the new epoch 0.35 s; write through a guard 3.50 s | 29: a slower machine; 4: a slower machine; 26: a slower machine |
| switch: the pause | 1.765; 2.804; 4.121 (of 40) | 0.12: half a round trip to hand over, and one for the first put | 24; 16; 2; 14; 45 | check 18.49 s; drain 8.50 s; fence 0.39 s; drain the rest 1.29 s; open the new epoch 0.35 s; write through a guard 3.50 s | 29: a slower machine; 4: a slower machine; 26: a slower machine |
| failover: puts | 2.18; 3.041; 3.738 (of 40) | 0.16: a round trip to seal the old epoch, and one for the first put | 27; 12; 2; 12; 48 | check 0.20 s; seal 0.21 s; apply tombstones 1.80 s; report 13.73 s; write through a guard 0.00 s | 29: a slower machine; 24: a slower machine; 19: a slower machine |
| failover: the report | 5.17; 6.075; 15.88 (of 40) | 0.16: a round trip to seal the old epoch, and one to record that the report is complete | 31; 13; 2; 12; 42 | check 0.20 s; seal 0.21 s; apply tombstones 1.80 s; report 13.73 s; write through a guard 0.00 s | 8: its disk; 10: a slower machine; 0: waiting for others |
| filling the old site | 280.2; 390; 416.5 (of 107) | 2.31: a cell's texts and pages, read once from a disk | 22; 16; 2; 15; 46 | the stores' answers | east-web-45: waiting for others; east-web-46: waiting for others; east-web-83: a slower machine |
| comparing: files | 391; 506; 1301 (of 40) | 1.67: a cell's index of files, read once from its three disks, with the rest beside that | 35; 18; 2; 11; 35 | the stores' answers | 29: a fault, and a slower machine; then 30 and 20 |
| comparing: content | 539; 547; 620 (of 40) | 1.67: a cell's index of files, read once from its three disks, with the rest beside that | 35; 18; 2; 11; 35 | the slowest of forty listers | 28, 19 and 26 |
| rejoin and repair | The repair alone: 9.496; 16.21; 72.73 (of 40) | 8.84: two round trips, and the 1085 MB written since the stall, once over the link | 34; 17; 2; 14; 32 | check 0.17 s; save the stranded writes 5.34 s; repair 25.06 s; catch up 41.93 s; wait for east to hold the repairs 9.07 s | 38: a slower machine; 29: a slower machine; 24: a slower machine |
| lost machines: the longest wait | 0.18; 0.262; 111.4 (of 40) | 0.12: the pause of the switches that go on meanwhile | 26; 18; 2; 14; 40 | a switch, or a replica's promotion | 29: a fault; 0: a fault; 27: a slower machine |

|  | Reads: median; p99, ms | Page puts: median; p99, ms | The least put, ms | Computing; sending; on disk; stolen; waiting, % |
| --- | --- | --- | --- | --- |
| steady_1.0 | 13.5; 558.3 | 330.3; 2016.2 | 80 | 23; 17; 2; 14; 44 |
| steady_0.8 | 12.3; 394.8 | 318.8; 2437.3 | 80 | 24; 17; 2; 13; 44 |
| survivor | 17.4; 512.0 | 397.8; 1541.8 | 80 | 48; 16; 3; 10; 23 |

The times of comparing are worked out again from the same record, by each cell's first log line. Their shares are of the first 860 s. The rejoin's row has only the repair, since its catching up was not measured rightly.
Two web processes had not filled when the run went on, and thirteen of the old site's.

| Phase | Times the least | The tail, from 90% to the last | What it says |
| --- | --- | --- | --- |
| Loading | 3.6 | 26% of the time | The last three were slower machines. |
| Filling | Over 109 | Over 12% | Half of all cores are idle, since a cell has only three processes to fill. |
| A switch, from the command | 200 | 4% | It waits. The check took 18 of its 32 s, and the drain 8.5. |
| Its pause | 34, and 15 for half the cells | 32% | The rest of the drain took 1.3 s, since the standby never came closer than a second. |
| A failover's puts | 23 | 19% | Applying the tombstones took 1.8 s. |
| Its report | 99 | 62% | One cell waited for its disk. Without it, the report would have taken 6.2 s. |
| Comparing the files | 780, and 230 for half the cells | 61% | Garage lists 18,000 to 50,000 names a second. The last cell began again. |
| The rejoin | 9, by its 82 s | Not measured | Catching up took 42 s, and the repair 25. |
| A page put | 4 at the median, and 25 to 30 at p99 | | Machines were 44% idle, but 37 of them had over 30% stolen. |

**What that table said to do next.** The time still goes on waiting for the sickest cell. A listing needs a cursor, so that a fault costs seconds, and a slow lister's part of the content should move to others.
A switch's check should not take 18 s. A cell needs a third place for its primary, since a starved replica left one with no writes for 111 s.
Even the median cell misses the targets for the pause, the report and the comparison, so those need less work as well.

## How it is measured

- **Who has finished.** A switch or a failover has ended for a cell when a client has its first put there in the new epoch. Reports, repairs and comparisons go by the lines that the auditors and controllers log for each cell.
  Loading goes by machines, and filling by web processes. A command's times include the half second that it takes to start.
- **The shares** are of all cores of the sites at work, up to the moment when 90% had finished. Each machine reads the kernel's counters once a second, so a phase that is shorter is blurred with its neighbours.
  *Sending* is interrupts and the programs that are not the lab's: the network's tunnel, and the machine's own agent. The kernel's work within a process's own calls counts as *computing*. *Stolen* is time that the host gave to others.
  The load goes on throughout, and is in every share.
- **Waiting for** is the operation's own account of its steps.
- **The least** takes a round trip of 80 ms, a link of 1,000 Mbit/s, and the median speed of the disks as probed. It leaves out the processor, but for loading, where it spreads the work that was done.
- **The last** are three cells, machines or processes. Each gets the first cause that fits its least idle machine: a fault; over 10% stolen, or under 85% of the median speed; 30% more work than its like; under 15% idle;
  one Python process over 70% busy; 25% on disk; or else waiting for others. These are correlations, and the text says where a log shows more.

## Forty thin cells, bare

90 machines with 1% of the data and of the reads, and all 2,000 edits a second, at `4e50e5cc`. The run passed. Neither this run nor the next measured single processes.

|  | Half; 90%; the last, s | The least, s | Computing; sending; on disk; stolen; waiting, % | Waiting for | The last |
| --- | --- | --- | --- | --- | --- |
| loading | 60.993; 62.454; 66.868 | 28.486: its computing spread over every core, or its bytes over every disk, whichever is longer | 40; 5; 2; 5; 48 |  | east-meter-5: a slower machine; west-meter-28: a slower machine; west-meter-36: waiting for others |
| filling | 12.331; 14.981; 17.09 | 0.021: a cell's texts and pages, read once from a disk | 60; 18; 0; 8; 14 | the stores' answers | west-web-62: a slower machine; east-web-102: a slower machine; east-web-92: a slower machine |
| switch: from the command | 5.58; 5.601; 5.66 | 0.16: a round trip to fence and hand over, and one for the first put | 41; 22; 3; 3; 31 | check 1.19 s; drain 3.32 s; fence 0.29 s; drain the rest 0.08 s; open the new epoch 0.18 s; write through a guard 1.37 s | 2: more work; 30: a slower machine; 15: waiting for others |
| switch: the pause | 0.501; 0.521; 0.581 | 0.12: half a round trip to hand over, and one for the first put | 37; 20; 3; 3; 37 | check 1.19 s; drain 3.32 s; fence 0.29 s; drain the rest 0.08 s; open the new epoch 0.18 s; write through a guard 1.37 s | 2: more work; 30: a slower machine; 15: waiting for others |
| failover: puts | 3.122; 3.157; 3.277 | 0.16: a round trip to seal the old epoch, and one for the first put | 27; 13; 1; 2; 57 | check 0.13 s; seal 0.28 s; apply tombstones 2.34 s; report 15.75 s; write through a guard 0.00 s | 2: more work; 12: more work; 31: a slower machine |
| failover: the report | 4.866; 7.552; 17.704 | 0.16: a round trip to seal the old epoch, and one to record that the report is complete | 45; 18; 1; 4; 32 | check 0.13 s; seal 0.28 s; apply tombstones 2.34 s; report 15.75 s; write through a guard 0.00 s | 2: more work; 1: more work; 0: more work |
| comparing the stores | 93.138; 99.314; 102.515 | 0.015: a cell's index of files, read once from its three disks | 56; 23; 1; 6; 14 | the stores' listings | 13: a slower machine; 33: no idle core; 20: a slower machine |
| filling the old site | 119.524; 123.99; 132.973 | 0.021: a cell's texts and pages, read once from a disk | 46; 22; 3; 6; 24 | the stores' answers | east-web-78: a slower machine; east-web-80: a slower machine; east-web-28: a slower machine |
| rejoin and repair | 91.24; 92.492; 126.896 | 10.753: two round trips, and the 1324 MB written since the stall, once over the link | 49; 23; 2; 5; 20 | check 0.09 s; save the stranded writes 1.18 s; repair 91.99 s; catch up 1.78 s; wait for east to hold the repairs 31.39 s | 26: a slower machine; 3: more work; 9: a slower machine |

|  | Reads: median; p99, ms | Page puts: median; p99, ms | The least put, ms | Computing; sending; on disk; stolen; waiting, % |
| --- | --- | --- | --- | --- |
| steady_1.0 | 6.7; 861.1 | 296.0; 716.8 | 80 | 40; 21; 3; 4; 32 |
| steady_0.8 | 6.2; 469.5 | 306.8; 646.0 | 80 | 39; 21; 3; 4; 32 |
| survivor | 29.3; 1722.2 | 487.3; 1301.4 | 80 | 58; 23; 1; 7; 11 |

## Forty thin cells, carried

The same machines' sizes at the product's defaults, at `d2874237`. It was ended before its last reads.

|  | Half; 90%; the last, s | The least, s | Computing; sending; on disk; stolen; waiting, % | Waiting for | The last |
| --- | --- | --- | --- | --- | --- |
| loading | 43.156; 44.503; 45.515 | 25.762: its computing spread over every core, or its bytes over every disk, whichever is longer | 52; 4; 2; 2; 40 |  | west-meter-38: waiting for others; west-meter-11: waiting for others; west-meter-40: a slower machine |
| filling | 10.211; 11.505; 12.6 | 0.02: a cell's texts and pages, read once from a disk | 60; 18; 0; 6; 16 | the stores' answers | west-web-105: waiting for others; west-web-119: a slower machine; west-web-118: a slower machine |
| switch: from the command | 47.804; 48.186; 48.729 | 0.16: a round trip to fence and hand over, and one for the first put | 38; 22; 3; 3; 33 | check 12.95 s; drain 32.80 s; fence 0.29 s; drain the rest 0.95 s; open the new epoch 0.36 s; write through a guard 3.66 s | 15: a slower machine; 20: a slower machine; 0: a slower machine |
| switch: the pause | 1.238; 1.62; 2.162 | 0.12: half a round trip to hand over, and one for the first put | 30; 17; 2; 2; 49 | check 12.95 s; drain 32.80 s; fence 0.29 s; drain the rest 0.95 s; open the new epoch 0.36 s; write through a guard 3.66 s | 15: a slower machine; 20: a slower machine; 0: a slower machine |
| failover: puts | 1.718; 1.962; 2.17 | 0.16: a round trip to seal the old epoch, and one for the first put | 40; 20; 1; 2; 36 | check 0.12 s; seal 0.17 s; apply tombstones 1.27 s; report 9.58 s; write through a guard 0.00 s | 39: a slower machine; 34: waiting for others; 23: waiting for others |
| failover: the report | 9.627; 10.749; 10.827 | 0.16: a round trip to seal the old epoch, and one to record that the report is complete | 52; 22; 2; 4; 20 | check 0.12 s; seal 0.17 s; apply tombstones 1.27 s; report 9.58 s; write through a guard 0.00 s | 38: a slower machine; 35: waiting for others; 30: no idle core |
| comparing the stores | 51.199; 53.943; 57.903 | 0.015: a cell's index of files, read once from its three disks | 55; 23; 2; 5; 16 | the stores' listings | 39: a slower machine; 0: more work; 38: a slower machine |
| filling the old site | 166.883; 168.27; 169.476 | 0.02: a cell's texts and pages, read once from a disk | 45; 22; 3; 4; 26 | the stores' answers | east-web-118: a slower machine; east-web-100: waiting for others; east-web-83: waiting for others |
| rejoin and repair | 134.225; 134.225; 134.225 | 10.572: two round trips, and the 1301 MB written since the stall, once over the link | 46; 24; 3; 4; 24 | check 0.11 s; save the stranded writes 1.07 s; repair 7.27 s; catch up 126.43 s; wait for east to hold the repairs 27.40 s | 33: waiting for others; 10: waiting for others; 20: waiting for others |

|  | Reads: median; p99, ms | Page puts: median; p99, ms | The least put, ms | Computing; sending; on disk; stolen; waiting, % |
| --- | --- | --- | --- | --- |
| steady_1.0 | 8.7; 664.0 | 265.1; 683.7 | 80 | 43; 21; 3; 6; 26 |
| steady_0.8 | 6.7; 608.9 | 256.8; 1286.4 | 80 | 42; 22; 3; 7; 27 |
| survivor | 8.7; 332.0 | 372.1; 809.8 | 80 | 56; 21; 2; 4; 18 |

While a site rejoins, `status` does not say how far each cell trails, so in that row all cells seem to catch up at once.
