# Runs at the full size

The brief's site has 40 cells: 40 million pages, 400 million files, 2,000 edits and 400,000 reads a second. [Four cells](../the-climb.md) have run. This page has the steps for the four runs that
lead to the whole, and what was done to the lab so that they waste no machine time. [A and B](first-runs.md) and [most of C](run-c.md) were made for 0.6.0, and [again](second-climb.md) for 0.7.0, when C did not get past its switches.
[The third climb](third-climb.md) took C to its end, and **it passed.** [The fourth](fourth-climb.md) repeated it with nothing carried, and **failed.** [The fifth](fifth-climb.md) had the defaults again, and kept fourteen of fifteen rules: **its comparison was late.** **D has not been made.** Run C burns 20 core-hours a minute.

| Run | Its question | Machines, as count x cores | Options of the run |
| --- | --- | --- | --- |
| A. One full cell | Do its p99 and its comparison hold with cold disks and a real network? Do its disks fit? | 10, with 40 cores. Each site 1 x 6 and 3 x 4; witness 1 x 1; clients 1 x 3 | `--rate 50 --reads 10000` |
| B. Forty thin cells, with 1% of the data | Do the central roles and a move hold at 40 shards? What does a cell pay for having 39 neighbours? | 94, with 394 cores. Each site 5 x 6 and 40 x 4; witness 3 x 2; clients 1 x 8 | `--reads 4000 --step steady --step switches --step emergency` |
| C. The whole data and load | Does the brief's site move? | 254, with 1,194 cores. Each site 45 x 6 and 80 x 4; witness 3 x 2; clients 1 x 8 | `--switches 2 --steady-s 15 --limit-s all 2080` |
| D. A machine for each role, with 1% of the data | Does a move depend on the number of machines? | 998, with 1,042 cores. Each site 17 x 2 and 480 x 1; witness 3 x 2; clients 1 x 8 | `--reads 40000` |

In A and C a cell has three machines at each site, each with a Garage node. The *front* has three web processes, their readers and Valkey. The *primary* has PostgreSQL and the auditor, and the *replica*
PostgreSQL and Cassandra. B puts a cell on one machine with no replica, so it leaves out the step that loses machines.

## The steps

The machines must be like this one: the same system and Python, with the source tree at the same path, and root. Below, `$TREE` is that path, `$DISK` a folder with 24 GB free, `$WAL` one on
the disk that loses unsynced writes, and `$RESULTS` the folder that you can copy back.

1. **Before any machine runs,** rehearse, and make the pack and the secrets. `build/` is ignored by git, and must reach the machines with the tree.

   ```sh
   siteswitch bench fleet rehearse --missing east-rows-0
   siteswitch lab pack build/pack/pack.tar.zst
   siteswitch lab secrets build/run/secrets
   siteswitch lab layout --run C            # lists the machines to ask for
   ```

2. **Start the machines,** with a spare of each size at each site if the count allows. Unpack and time each, and gather the lines in `speeds.jsonl`.
   Write the inventory from those that came, each as `NAME:CORES`. It leaves out the slowest.

   ```sh
   cd $TREE && tar -xf build/pack/pack.tar.zst -C / --skip-old-files && .venv/bin/siteswitch bench fleet probe --host $NAME --dir $DISK
   siteswitch lab layout --run C --speeds build/run/speeds.jsonl --east "e0:6 e1:6 ..." --west "..." --witness "..." --clients "b:8" > build/run/hosts.toml
   ```

3. **Set the network:** 80 ms between each two of east, west and witness, and 1,000 Mbit/s between the sites. The clients have no delay to any place.

4. **Give one command on every machine at once,** in the background, with the run's options at its end. `$NAME` is the machine's name in the inventory.

   ```sh
   cd $TREE && .venv/bin/siteswitch bench fleet run --inventory build/run/hosts.toml --secrets build/run/secrets \
       --host $NAME --dir $DISK/lab --wal-dir $WAL/lab --out $RESULTS --speeds build/run/speeds.jsonl
   ```

   In B and D everything fits on the disk that loses writes, so give `--dir $WAL/lab` and no `--wal-dir`. A record's folder takes about 750 MiB there.

5. **Do what the run asks.** On the first client, `siteswitch bench fleet next N --out $RESULTS` waits for request N and prints it. With all four steps they come in this order.

   | N | Action | What to do |
   | --- | --- | --- |
   | 1 | `off`: 1% of the machines | Cut the listed `hosts` after `in_seconds`, which starts at 30. Switches follow one another until they are gone. |
   | 2 | `on` | Give them the command of step 4 again. |
   | 3 | `off`: all of the site that writes | Cut their power after `in_seconds`. The stores are stalled meanwhile, so each second of lateness adds 2,000 writes to the loss. |
   | 4 | `on` | As 2. |
   | 5 | `release` | Give up every other machine, unless you want its logs. Packing the record takes a minute or two. |
   | 6 | `fetch` | Copy `$RESULTS/record.zip`. Run C's had 81 MB. |

   The run ends if a machine leaves while it loads a shard.
   A step that fails may skip its requests, so go by `action`. The run sees a cut by the silence of the machines' meters, and gives up on one that is 120 s late. It never runs a command on another machine.
   It prints each phase's rates as that ends. To end a run that is not worth going on with, send its process SIGTERM: it still packs its record.
   `record-so-far.zip` is written after every step. Puts are carried and a failover repairs at once, as in the product. `--carry-bytes 0` and `--no-repair` turn those off.

6. **Judge it here.** The JSON's `table` has each figure beside its target, `where_the_time_goes` [the account of each phase](../where-the-time-goes.md), and `loading` how long each part of the load took and what disk it left.

   ```sh
   siteswitch bench fleet judge record.zip --json > journal/full-size/result.json
   ```

With each result, say that the readers use loopback, that loaded files after the first million have 256 bytes, and that a machine holds several roles. With `--wal-dir`, the keepers, etcd, PostgreSQL's log,
Cassandra's commit log and Garage's blocks lose unsynced writes. **PostgreSQL's and Cassandra's tables and Garage's index are only killed.**

## What it costs

One run each, on a shared 32-core machine. The builders had two cores, at load averages of 6 to 20, and the rows were loaded at about 45.

| One cell's share of run C | Release 0.5.0 | Now | Disk |
| --- | --- | --- | --- |
| Garage's index, timed on 2 million of its 10 million files ([builders.py](builders.py)) | 48 s; 24.0 us of CPU a file | 23 s; 21.8 us | 888 bytes a file, from 1,246: 8.9 GB |
| A Cassandra node's 3 million pages out of 40 million | 147 s; 193 s of CPU | 66 s; 116 s | 1,051 bytes a page: 3.2 GB |
| All 11 million rows, with their stamps and no replica ([rows.py](rows.py)) | | 205 s; 151 s of CPU in Python and 121 in PostgreSQL | 8.0 GB, and 1.1 of log |

So a front holds 9 GB, a primary 17 and a replica 20, besides 1.5 for the pack and about 1.3 of scratch while the index is built (computed). The primary has the most to do, 490 s of CPU on two cores.
The machines of the climb took 1.3 to 2.4 times as long as this one over an index, which gives 5 to 10 minutes.

- **The pack** is 335 MiB, and unpacks to 1,061 MiB in 4.5 s. `bench cell` ran on its servers and libraries alone, in a network namespace with only loopback.
- **The record** of 650 s of edits at the full rate is 4.9 million calls and 45 MiB, packed in 66 s. Those calls were made up by [record_size.py](record_size.py), at 9.6 bytes each; the rehearsal's real ones took 7.2.
  It passes 64 MiB after about 15 minutes of edits, and must then be copied in parts.

| Run C, predicted | Starting the machines | Copying, and starting the stores | Loading | Filling | Steady, and ten switches | The emergency, with the second fill | Lost machines | The last reads | In all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Minutes | 2 | 2 | 6.5 | 2.5 | 4 | 7.5 | 2 | 4 | **About 30**, or 500 core-hours |

These are the times of runs A and B. [The whole of run C took 46 minutes and 933 core-hours](third-climb.md#the-full-size). Run D's one-core machines will probably be saturated, as run B's two-core ones were.

## The rehearsal

`tests/lab/test_fleet.py` makes run C with two cells on 22 loopback addresses, of which a primary's never comes, and gives `steady` too little time. It took 337 s. Every promise held over 41,117 recorded requests,
each figure of the table came out, the five planted losses were found, and Patroni rewound the primary that had lost power. `tests/lab/test_lost_machines.py` loads a lab without its first controller, Cassandra node and Garage node.

`bench fleet rehearse --missing west-web-0` passed too. With only two cells, its last step then took west's one remaining front, so it gave no figure for the other cells.

No run has had a machine that is silent instead of refusing, or a Cassandra node that never comes. The next node then takes a range whose pages it was not loaded with.

## Before any tuning

| Benchmark, one run | Load average | Result |
| --- | --- | --- |
| `siteswitch bench cell` | 55 to 100 | 3.1 cores: web 1.47, Cassandra 0.51, Garage 0.45, PostgreSQL 0.37, auditor 0.16, Valkey 0.14. Read p99 54 ms. Its disks were in memory. |
| `siteswitch bench centre` | 45 | At 1,990 writes a second: the scribe 0.49 cores, the busiest keeper 0.31 and relay 0.27. A put took 235 ms, and 686 at p99. |

Scripts with the same data gave 4.75 and 0.71 cores for release 0.5.0, on a quiet machine. Since then receipts have gone and the loaded files have stamps. We have not measured what each accounts for.

## Choices

| Problem | Tried or weighed | Chosen |
| --- | --- | --- |
| Only someone outside can cut the power, and takes seconds to act. | A hook needs the benchmark's machine to reach the means of cutting. A schedule fixed at the start cannot know when the load will end. | The run announces each cut 30 s ahead, and watches for it. The record's fault runs from when all were last seen alive until all are seen dead. |
| The record of run C is 747 MiB, and 64 can be fetched. | zstd at level 9 gave 137 MiB. Rounding the times, or recording a sample, would weaken the judge. | Columns, with each read pointing to the write that it saw: 45 MiB, and nothing lost. |
| A reader dies with its machine. | Dealing its keys to the others in mid-run would stop each of them for seconds, to pick keys out of 440 million, and spoil their p99. | Its reads count as `unsent` failures, until it is back or its whole site's reads go to the survivor. Only the keys of a machine that never came are dealt out. |
| One silent reader held up the news for all, by 10 s, and a reader that had missed news went on passing old answers. | | Each reader has its own calls and its own place in the news, and hears only of its own keys and the hot ones. |
| Cassandra's accounts were written at ALL. | Three copies a site would make every login depend on the same three machines. | They are written at QUORUM. A node that cannot log in has a peer write them again. |
| Patroni's clone needs room for two databases. | | With `small_disks`, Patroni rewinds. If that fails, the old copy goes once the leader has answered. |
| Three Garage nodes build the same index. | Building it once and copying 9 GB twice costs the tunnel's processor time, which we could not measure here, and fails with the one machine. | Each builds its own, on all its cores. None starts on it before the others have theirs, or it would send them every file. |

Wrong guesses:

- We expected templates and fewer objects to halve the cost of Garage's index. They took 24.0 us a file to 21.8, and the smaller file may explain that. The gain is from using more cores.
- A time limit by SIGALRM was lost in the first rehearsal: it came while an event loop ran, which only logged it. It is now repeated.
- Losses were planted 2 s before the cut. With no stall, the auditors restored all five in that time, so such a run plants them after it.
- Three cells do not fit on 12 shared cores. That rehearsal loaded its data and then drove the load average to 200, Garage missed its quorums, and we stopped it.
