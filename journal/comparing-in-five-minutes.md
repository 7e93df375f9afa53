# Comparing the stores in five minutes

## The problem

A failover's report is verified only once the new site's stores have been compared with its rows, and the promise is five minutes.
At the full size that took [22 minutes](full-size/third-climb.md#the-full-size), and then [was unfinished at 19](full-size/fourth-climb.md). A cell's ten million files need 37,000 names a second.

On real machines a page of the listing takes about 0.2 s. The listing narrowed to three requests whenever its pages varied, slept 0.2 s a page beside a repair, and waited up to 2 s before each step.
Its sample took turns with the repair, and every request chose its node by lot. So it mostly waited for itself.

## What a listing waits for

We read Garage's source (`get_range` in its table, and `request_order` in its RPC helper). The node that is asked reads its own index and that of **one** other node, the one with the lowest average ping.
It asks the third only after an error. Both send whole entries, which hold a small file's bytes, and the first merges them.

So a listing waits for a starved node if it is sent there, or if a healthy node happens to prefer that one. Either way it shows as the slow pages of the node that was asked, and the client can go elsewhere. With two of three starved, it cannot.

We found no cheaper exact method in the public API. A delimiter only skips names, and an object count, which S3 does not offer, would let a loss and a stray cancel out.

## The changes

[rates.py](quick-comparison/rates.py) compares one cell's files on three Garage nodes. `starved` gives one of them 30% of a processor, `far` adds 0.15 s to each page, and `repair` feigns one.

These have all three, over 500,000 files and with no child process. They were taken in turn, at load averages of 70 to 82.

| | Names a second |
| --- | --- |
| Before (`8c03aebe`) | 12,700; 12,800; 13,200 |
| After | **40,900; 45,200; 41,500** |
| After, but asking any node | 37,200; 44,800; 38,200 |
| After, but free to narrow to three requests | 32,300; 34,900; 34,700 |
| After, but with one page of rows in a query, not four | 45,500; 43,200; 47,400 |

So longer queries gained nothing here, and may lose a little. They stay, since the real cells ran with them, and a database on another machine makes each query dearer.

| Change | What it gains by itself |
| --- | --- |
| Each page goes to the node that should answer it first, going by its recent pages and those under way (`stores/quickest.py`). | The starved Garage node gets a fifth of the requests, where it had a third. A starved Cassandra node got 2 pages of 205. It gains 1 to 10% above. |
| Among several nodes, a listing narrows no further than 50,000 names a second need, up to four requests a node. | 20 to 30% above. |
| Beside a repair, a rejoin or a trailing standby it goes no faster than 60,000 names a second, and no longer sleeps. | The old code fell from 21,700 names a second to 9,800 beside a repair. |
| A walk runs by itself in the auditor, and the controller's calls only collect its cursor (`scrub/running.py`). Saving the cursors holds up no walk. | In the simulator, a controller's death now repeats no page. An auditor's repeats those in hand, which are about 3 s of work, where a stretch was 15. |
| Past 100,000 rows, a child process reads the rows and the listing (`scrub/by_rows.py`). | The auditor's own process spent 4.7 us a file over 400,000 files, the first quarter of which it sorted itself, against 14 or more with no child. The work has only moved. |
| The controller moves a walk off an auditor with over 30% stolen (`operations/walkers.py`). | Not measured on a starved machine. On real ones the child computed for 89 to 120 s, so half a processor would need up to 240 s for that alone. |
| The sample takes no turns with a repair, and is read three runs ahead. | Not measured by itself. On real machines, before it was read ahead, the walk waited for it half of the time. |
| Each part of the content has a request at each of its three replicas. | A part took 14 to 20 s on real machines, on four nodes. Forty had taken 535 to 818 s in all, on forty nodes under more load, so the two do not compare well. |
| The links are noted while the files are compared, and their walk reads only the suspects (`scrub/foreseen_links.py`). | 0.1 s for 24,000 rows on a lab. The full walk does 28,000 to 43,000 a second, and took 22 to 28 s on real machines, after the slowest cell's files. |
| A page's names are escaped together, and its rows come as columns. | Names: 1.9 us each to 0.8. Rows: 4.3 and 6.2 us to 3.8 and 3.6, in two noisy pairs. |
| Only the cells with unstamped files are walked a second time. | Not measured. That walk once took 139 s. |

[after_failover.py](quick-comparison/after_failover.py) makes the whole of it on a lab: a million files, five of them removed, one Garage node and one Cassandra node at 40% of a processor. The machine's load average was about 70 both times.

| | Verified, with all five found | Files | Reads that failed | Their median; p99 |
| --- | --- | --- | --- | --- |
| With no clients, and before the child process | 24.0 s | 53,200 a second | | |
| Beside 400 reads a second, and the old site's start | 29.9 s | 40,800 a second | 0 of 11,402 | 78; 476 ms, from 11; 93 |

The aim was 45,000 beside a rejoin, so the second run missed it, and its rejoin began only as it ended. With one Garage node and nothing starved, a rejoin took 2.6 s beside 74,500 a second.

## On four real cells

At `8d51ba18`, which had neither the move off a starved auditor, the sample's reading ahead nor the noted links. The hosts stole little. **The stores were verified after 212 s,** with all five planted losses found, and the survivor served every read. Its p99 was 108 ms, against a target of 100.

| | Seconds | Names a second | It waited for |
| --- | --- | --- | --- |
| Files | 124, 140, 141, 179 | 56,000 to 81,000 | The child, which computed for two thirds of the time or more. The listing was a sixth. |
| Content | 29 to 41 | 24,000 to 35,000 | The slowest part, and passing over ten million rows of files |
| Links | 22 to 28 | 28,000 to 35,000 | Its rows, after the slowest cell's files |

## What it costs

- Readers wait longer while it runs, as above. The only brake that they have is the sample: once a few reads take half a second, it sets the pace.
- A child process for each cell's walk, and some tens of MB of notes for half an hour (computed).
- A repair no longer goes first.
- A part of the content still begins again if its auditor dies. The same auditor judges a cell, which needs that whole part again, so a cursor would save nothing.

## Garage's own tree

Garage keeps a Merkle tree of its index, from which a process on each of its machines could say what has changed since an earlier comparison. [index_proof.py](quick-comparison/index_proof.py) tried that on three nodes with a million files of 256 bytes, once, at a load average of 48.

| | Processor time |
| --- | --- |
| A listing | 15 us a name in Garage, which is 15 s, at 107,000 names a second |
| The first baseline, at each node | 8.4 s |
| A look with nothing changed | 0.19 s |
| After 300 puts, 5 deletes and a replacement, which it named exactly | 0.23 s |
| After the index was put back to before those, which it named exactly | 0.24 s |

It does not ship. The format is private, it serves only Garage on LMDB, and it cannot see rot in the index itself. It is what remains for a cell with two starved nodes.

## Options that were not built

| Option | Verdict |
| --- | --- |
| Two children for a cell | A starved machine has no second processor to spare. Another machine has. |
| Compare whole columns, with no tuple for a row | About 30% of the child's time (computed from its profile), for a second path through every adapter. |
| A queue of small ranges for the content | Choosing the replica for each page does the same with no queue. |
| Walk the links early, and report from that | It would add open findings in the middle of a rejoin. The notes report nothing. |

## What we got wrong

- We first meant to make a file so cheap that one event loop would do. The profile was flat, and a cheaper pattern for the XML gained nothing that we could measure.
- We took a walk that runs by itself for free. When a restarted auditor took its walk back, its stand-in went on as well, and the simulator showed twice the pages. A walk now rests when nobody asks about it, and stays where it is.
- We made every late part of the content wait twice as long for its pieces. That is right only where a part already uses all its replicas, and an existing test showed it.
- The first rule for moving a walk would have sent another to the starved auditor, which looks healthy once its work has left.
