# Run C: the whole data and load

**Question.** Does the target site, with 40 million pages, 400 million files, 2,000 edits and 400,000 reads a second, keep every promise through ten switches, a power cut and its repair? What is its worst bottleneck?
One full cell and forty thin ones have each passed. Neither shows what a full cell costs with 39 neighbours, nor a loss among keys that are seldom edited twice.

A front used up to 3.5 of its 4 cores in run A, and run B's neighbours cost about one more. So a front now has 6 cores, and a primary, which used 1.2 to 1.7, has 3.

## The first run

At `430346f`, with nothing carried and no early repair, on [250 machines](hosts.toml), for 620 core-hours. [run-c.json](run-c.json) has it all, with its figures against their targets.
The keepers, etcd, PostgreSQL's log, Cassandra's commit log and Garage's blocks lost their unsynced writes. PostgreSQL's and Cassandra's tables and Garage's index were only killed.

**We stopped it in the rejoin, so its verdict is inconclusive.** The machine time that was left would not have covered the rest. Twelve of the judge's thirteen rules passed over 3.6 million requests, and none failed.
The report listed 43,752 keys with no omission and no false alarm. The last reads at both sites, and the loss of 1% of the machines, were not made.

| Seconds | Starting the machines, and copying | Loading | Filling | Warm-up and steady | Ten switches | Stall and failover | Survey and restart | Rejoin |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Predicted from runs A and B | 240 | 390 | 150 | 105 | 155 | 60 | 140 | 190 |
| Taken | 340 | 618 | 228 | 108 | 225 | 75 | 228 | Over 168 |

Our wrong guess was that the whole would be as quick as one cell. **Each step waits for the slowest of 80 or 120 machines.** Half the primaries loaded in 335 s, and one whose host gave it two thirds of its time took 564.

| What it showed, worst first | The evidence |
| --- | --- |
| Puts opened after 7.3 s, and the report came after 17.4 s. | The check took 1.7 s, the seal 1.1, the tombstones 3.1 and the report's step 10.6. The controller spent 1.3 s of its check making S3 clients. |
| [One starved machine](../starved-shard.md) held up the whole rejoin. | It had shard 27's primary and auditor. Its database gave no answer in 5 s for minutes, and stayed the leader. The repair waited 70 s for it between passes, and 3,017 findings were left after 166 s. |
| Three cores are too few for a primary during a rejoin. | Five such machines were at 97 to 100%. Their auditors fell behind with evictions, and a web process that we watched then had to confirm many of its reads with the primary. |
| The busiest page was nearly always unavailable at the standby. | It is edited ten times a second, so its newest row is always ahead of its content. At Zipf 1.0, 2.9% of the reads were sent on to the other site, and 0.4% failed. |
| The survivor's web processes were nearly saturated. | Each took 0.71 cores for 3,333 reads a second, and 0.52 for half of that. The p99 rose from 64 to 600 ms. The profile is flat: sending takes 12%, confirming with the cache 3, parsing 3, and cold files and renewals most of the rest. |
| The worst pause was 0.85 s. | In the first three switches, the fence took 0.33 to 0.38 s, the last drain 0.16 to 0.36 and the opening 0.17 to 0.30. |
| During the rejoin, 60% of a controller went on reading the backlog again for `status`. | py-spy |

| The benchmark's own faults | The change |
| --- | --- |
| **The reads that count as `unsent` after the failover were not the site's fault,** and the survivor's 323,007 a second is too low. The benchmark encoded each dead reader's growing backlog of news twice a second, until it had no time to hear the live ones. We infer that from the code and the times. One web process's own counter showed 2.05 million reads, which is about all of its share. | A silent reader gets no news until it answers, and then only the latest of each key. |
| One machine took 169 s to survey 600,000 keys, while the writes that the rejoin must copy piled up. | The readers make the surveys. [That has yet to gain anything](first-runs.md#run-b-a-fourth-time). |
| The rows' loader grew to 5.6 GB, which it took from the page cache. | It collects its garbage after each batch. |

## The repeat, and run D

Neither was made. The first run and the smaller ones used all the machine time that we had, and a whole run C needs about 800 core-hours.
So [the changes that it led to](../forty-cells-emergency.md) have not been tried at this size, and nothing has run on 1,000 machines since this release's work began.
Our mistake was to size the run's time from one cell. A next one should allow 45 minutes, four cores for a primary and four web processes for a cell.
