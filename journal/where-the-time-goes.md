# Where the time goes

`siteswitch bench fleet judge` prints these tables from a run's record. [The second climb](full-size/second-climb.md) describes the runs.

## The full size

250 machines with 1,167 cores, 40 million pages of 2 KB, 400 million files of which most have 256 bytes, 2,000 edits and 400,000 reads a second, at `cda834ff` and the defaults.
**The run did not get past its switches,** so the rows for a failover, a comparison and a rejoin are only in the two smaller runs below. The switch is the one that was done, of four.

|  | Half; 90%; the last, s | The least, s | Computing; sending; on disk; stolen; waiting, % | Waiting for | The last |
| --- | --- | --- | --- | --- | --- |
| loading | 213.6; 280.7; 467.1 (of 240) | 116: its computing spread over every core, or its bytes over every disk, whichever is longer | 37; 6; 1; 8; 49 |  | east-meter-103: a slower machine; east-meter-94: a slower machine; east-meter-118: a slower machine |
| filling | 127.7; 182.9; 265.7 (of 234) | 2.09: a cell's texts and pages, read once from a disk | 22; 13; 1; 15; 50 | the stores' answers | west-web-55: a slower machine; west-web-56: a slower machine; west-web-54: a slower machine |
| switch: from the command | 37.79; 38.18; 39.67 (of 40) | 0.16: a round trip to fence and hand over, and one for the first put | 24; 16; 2; 16; 42 | check 10.00 s; drain 25.29 s; fence 1.08 s; drain the rest 0.25 s; open the new epoch 0.47 s; write through a guard 3.76 s | 33: a slower machine; 2: a slower machine; 28: a slower machine |
| switch: the pause | 0.393; 0.788; 2.273 (of 40) | 0.12: half a round trip to hand over, and one for the first put | 28; 16; 2; 14; 39 | the fence, the rest of the drain and the opening, as above | 33: a slower machine; 2: a slower machine; 28: a slower machine |

|  | Reads: median; p99, ms | Page puts: median; p99, ms | The least put, ms | Computing; sending; on disk; stolen; waiting, % |
| --- | --- | --- | --- | --- |
| steady_1.0 | 13.5; 1116.7 | 361.0; 2231.0 | 80 | 22; 16; 2; 18; 42 |
| steady_0.8 | 12.3; 1217.7 | 352.0; 2135.4 | 80 | 24; 16; 2; 17; 41 |

The pause's row is worked out again from the same record. The one in `run-c-second.json` is negative, since it counted from a slow answer of the old site's that came after the new one had opened.
Six web processes had not filled when the run went on after 307 s.

| Phase | Times the least | The tail, from 90% to the last | What it says |
| --- | --- | --- | --- |
| Loading | 4 | 40% of the time | The last three had 33 to 38% stolen, and cores at 61 to 82% of the median speed. |
| Filling | Over 127 | Over 31% | Half of all cores are idle, since a cell has only three processes to fill. In one cell each used 85% of a core. The last had 50% stolen. |
| A switch, from the command | 248 | 4% | It waits. The check and the drain took 35 of its 40 s, and each ends only with the slowest cell. |
| Its pause | 19, and 3.3 for half the cells | 65% | The last three cells each had a machine with 37 to 60% stolen. |
| A page put | 4.4 at the median, and 27 at p99 | | Machines were 41% idle, but a fifth of them had over 30% stolen. |
| A failover's puts, in thin cells | 14, and 20 when bare and before the wait for old leases went | 10% and 4% | It waits, mostly for the tombstones to be applied. |
| Its report, in thin cells | 68, and 111 when bare | 1% and 57% | Carried, the machines were 74% busy, and every cell took about 10 s. Bare, three cells' work was begun again on one machine. |
| A rejoin, in thin cells | 15, and 12 when bare | None seen, and 27% | The machines were 70% busy, with copying content or with repairing. |

**What to do next, by this table.** At the full size the time goes on waiting for the sickest cell, and not on work. So a switch must stop needing every cell to be well at the same moment, and a sick machine's roles must move sooner, to a machine that has room.
In an emergency the machines are busy, so each must be given less to do: the report of a carried failover, and the copying of content into a site that returns.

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
