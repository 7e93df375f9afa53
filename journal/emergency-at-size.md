# An emergency beside slow cells

## The problem

At the full size [the report](where-the-time-goes.md) took 16 s with puts carried and 36 s with nothing carried. A rejoin needed a second order, and the survivor shed a quarter of its reads.
A fifth of the machines were starved. In four places the code took a slow answer for a failure, and then did far more work than waiting would have cost.

[counts.py](emergency-at-size/counts.py) runs an emergency of many cells in the simulator, under edits and reads, with a delay on every call to a store. It gives calls, bytes and simulated seconds, and knows nothing of processors or disks.
**Its figures are one run each, and say nothing of the full size.**

## What the fixes of 0.7.1 cost at forty cells

Nothing that these counts show, but the batched renewal gained less than it seemed to (the last row of the changes). Each is one run of `counts.py 40 CARRY_BYTES 60 10 60`, at `759d12a5` and then at `8c03aebe`. A phase's background calls grow with its length.

| | Nothing carried | Carried |
| --- | --- | --- |
| The auditors' calls in 2 s of steady load | 19,256; 19,680 | 19,755; 19,687 |
| The web processes' | 4,344 for 277 requests; 4,725 for 332 | 4,385; 4,352 |
| The failover, in seconds | 4.2; 3.9 | 4.4; 3.3 |
| Its auditors' calls | 23,750; 22,942 | 27,616; 22,319 |
| Its megabytes | 18.8; 19.5 | 16.7; 12.8 |
| The rejoin, in seconds | 10.2; 9.9 | 6.4; 6.4 |
| Its auditors' calls | 136,235; 135,871 | 84,325; 84,664 |

The large benchmark marks no read for the writer, so the leader lease is not on its path.

## The changes

| Found | The change | What it gains by itself | What it costs |
| --- | --- | --- | --- |
| The controller gave a store 1 s for its watermark, and took silence for a loss. | It waits 10 s, as the auditors do. A move of the watermarks is retried too. | With looks of 1.4 s the old report never ended. Now each cell writes one. | A store that dies after its cell's report is named up to 20 s later. |
| Every cell waited up to 2 s for the last promotion before it examined a key. If one was later still, **all cells** wrote their reports twice. | A cell begins at once. Only its links wait for the others, for up to 6 s. | With one cell 5 s late, one report a cell for two. | With a dead cell, the others' rows that list keys are reported 4 s later. |
| A cell's lost keys made one page, and rewritten keys were asked about one by one. | Pages of 250 or more for lost keys, and four histories at once in each. | Up to 24 queries at once for one, within six connections. | Six samples of bodies for one |
| Calls that need no order followed one another, each at the slowest database. | They are made together. | With one of five databases at 0.2 s a call and the others at 0.01, the command took 5.8 s for 7.5, and 4.9 for 6.3 with nothing carried. That includes the two rows above. | None |
| A promotion asked the replica, on a new connection, which open writes were here, and then the primary. | It asks only the primary. | By two labs' traces, 0.05 s of the opening. A starved replica could hold it up for 1 s. | None, since it [checks the rows for rot again](bugs/rotted-row-decided-an-open-write.md). The gain was measured without that. |
| One count that timed out passed a cell over, and three such ended a rejoin as `needs_attention`. One look that timed out left pages to a later pass. | A database gets 8 s, and so a second try. | One order beside a database that fails every first try | A dead cell costs the count 8 s once, and each pass that has rows waiting for it 8 s. |
| A cell of the old site that came up late was repaired only after all had caught up. | It is taken again meanwhile. | By the third climb's record, up to the last 9 of its 82 s | None |
| One eviction that took over 0.45 s had its cache node emptied. The fourth climb emptied 39 of 40. | A node that took the last eviction gets three tries. | A pause of the node, or of the evicting process, empties nothing. | When a node falls silent, each process's first eviction there waits 1.35 s for 0.45. |
| Just after the bare failover 3% of all reads were of lost keys, and each took four queries. | While the old site is fenced, a process [remembers a lost key](../src/siteswitch/guard/read/lately_lost.py) for up to a second, under the cache's ticket. | For one busy key, under a quarter of the queries. We have not measured it under the benchmark's spread of keys. | A loss that ends with no write may be refused for a second longer. |
| Held pages whose links are in doubt are renewed in a batch for each cell. Among forty cells those batches had one link each. | A process asks each cell at most every 0.16 s, and more often among fewer cells. | For 1,500 such reads at 1,000 a second among forty simulated cells, 1,227 queries for 3,227. | Those reads took 0.094 s for 0.016. The processor time that it saves was not measured. |

## On four full cells

One run on real machines at `8d51ba18`, with puts carried and little stolen time, had all of these changes but the promotion's replica and the renewal's pace. It has no old code beside it, and no slow cell to speak of.
Puts opened after 1.1 s, and the report of 55 keys took 1.5 s. The cells' promotions took 0.22 to 0.49 s, and their examining 0.16 to 0.33.
The rejoin took 23 s. The old site had caught up on deletes after 4 s, on rows after 9, on files after 14 and **on content after 21,** where two of the last three cells had a machine with no idle core.

## What failed, and what we left

- **Examining again only the keys that list a late cell's.** We built that first. Starved cells then went through their whole chain of calls twice, and a simulated report took 11.0 s for 9.2. Waiting at the links is simpler too.
- **Smaller pages for all keys,** as first planned. Each page of rows that are here asks every cell about its links, and reads a sample of 30 files. Six times the pages would put six times that on the starved Garage node for which every cell waits. Not run.
- **Checking links beside the bodies.** Two uploads of one carried file could then meet, and in Garage the second hides the first for a moment.
- **A quicker opening.** On a lab of six cells with 4,700 lost writes, the command reached the controller after 0.38 s, had been checked by 0.53 and sealed by 0.71, and opened writes at 1.56.
  Of the promotion's 0.7 s, the round trip that records its losses took 0.2, and setting them aside 0.12. No other call took over 0.06. So 1.5 s at the full size needs writes to open before the losses are recorded, which [was rejected](promoting.md#options).
- **A quicker catching up.** The third climb's old site had its Cassandra machines 80% busy, and its record does not say which store was last. The controller now logs that, and in four cells it was the content. We changed no window without machines to try it on.
  Each auditor also reads the outage's journal, of which a keeper can keep only about a third split by cell. We compute 10 to 20 s of each keeper's time for that.

The tests are in tests/simulation/test_slow_cells.py, test_lately_lost.py and test_renewing_links.py, and tests/stores/test_valkey.py.
