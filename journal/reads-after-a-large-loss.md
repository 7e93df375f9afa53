# Why the survivor shed its reads

## The problem

In [the fourth climb](full-size/fourth-climb.md) a failover lost 56,000 writes, and the survivor then shed over a quarter of its reads. We suspected the [notices](notices.md) about lost files, of which a cache node keeps 1,000.

**That guess was wrong, or at most a small part. The cause is that cache nodes were emptied, each cell's own and also its spare.** It needs no lost write. It is not fixed.

## The mechanism

1. A node that misses one eviction, as by giving no answer in 0.45 s, is distrusted and then emptied. It loses its notices with its entries.
2. The cell's processes then renew their held pages in batches, which is cheap. For a page that lists a file, `Freshness.hear_all` needs one of the page's two nodes to have kept every notice since the page's files were last checked.
3. A cell's spare is the next cell's node. Once both have been emptied, neither can say that. **They need not be emptied together:** minutes may lie between, in which the process has missed nothing.
4. So each page that lists a file takes a read of its own, with a look-up in the file's cell. That is four pages in five, once each, and a process has a third of a million.

A node is the spare of one cell and the own node of another, so each emptying can tip two cells.

## What the simulator shows

[counts.py](reads-after-a-large-loss/counts.py) has a process hold 100 pages, of which 80 list a file that stays whole. It reads each once after the event. A node is emptied by the auditor, after it has missed one eviction.
The slow pass of filling, and the allowance of 50 single reads a second, are turned off, since either would hide so few pages. Each case ran once.

| Event | Checked one by one | Renewed in batches |
| --- | --- | --- |
| None | 0 | 0 |
| A failover loses 200 files, which makes 4 notices | 0 | 0 |
| A failover loses 2,000 files, which makes 6 notices | 0 | 0 |
| 2,000 notices come while the process is being read | 0 | 0 |
| The spare is emptied | 0 | 0 |
| Its own node is emptied | 0 | 99 |
| 200 notices, and then its own node is emptied | 0 | 99 |
| 2,000 notices, and then its own node is emptied | **80** | 19 |
| Its own node is emptied, and 6 s later the spare | **80** | 19 |
| The same, in the other order | **80** | 19 |

A notice names up to thousands of keys, and a busy process hears its own node every 10 ms. So the limit of 1,000 matters only for the spare, which is seldom asked, and only once the cell's own node has been emptied.
Forty cells would post more notices than these two did. We did not count them in the run.

## What the run's samples show

Each web process's counts were read every 10 s. Nothing logs an emptying, so **we infer each one** from a cell's renewals, when they stay at 80 or more a second in each process for a minute.
We call a cell *tipped* when its single checks stay at 200 or more, beside 60 renewals. We chose those limits after seeing the data. The samples are not kept here.

- Within eight minutes of the failover 39 of the 40 nodes had been emptied, one of them before it, and 36 cells had tipped. A tipped cell made about three single checks to one renewal, much as in the simulator.
- **In 33 of the 36, the cell tipped within 10 s of the later of its two nodes' emptyings.** The others were 30 to 50 s off.
- The sharper test is the eleven of those whose own node went well before the spare. They renewed in batches, for up to six minutes, and eight tipped within 10 s of the next cell's emptying.
- Cell 9 was emptied and did not tip. Its spare, cell 10's node, was the one that was not emptied.

| Seconds after the power cut, to about 10 | Its node emptied | The next cell's | Tipped |
| --- | --- | --- | --- |
| Cell 5 | 5 | 385 | 385 |
| Cell 39 | 55 | 165 | 165 |
| Cell 0 | 165 | 345 | 345 |
| Cell 30 | 235 | 485 | 485 |

## What we only infer

- **Why the nodes were emptied.** West's auditors logged 174 times that a node gave no answer in time. A node shared its machine with the cell's web processes and readers, which had just taken on all the reads and the writes.
  A tipped cell is busier still, so this probably feeds itself. About a dozen nodes went within a minute, some four minutes after the cut, and we do not know why.
- **Why the third climb escaped.** It had no large report or repair to load the machines. We have not compared its counts.
- **That these checks caused the shedding.** They rose together, but the simulator counts calls and has no overload.

## Stores that had not gone backwards

`BodyWatch` writes a cell's watermark into its body store without a condition, and takes any lower value that it later reads for a restore. Auditors that disagree on who is alive may both do that duty, by design.
One's older value can then land after the other's newer one. The same script counts the false alarms over 40 puts, with no store losing anything.

| Two auditors | False alarms |
| --- | --- |
| One's writes of the watermark take 3 s | 0 |
| They cannot hear each other | 0 |
| Both | **6** |

That fits three of the run's six. Two were logged by the auditor that stood in for cell 16, and one by cell 22's while its neighbour could not reach it. The logs show no standing in for the other three.
By reading, one auditor would do as well, if a write that it had given up on landed late. We did not test that.

It errs on the safe side, and it was the smaller cost. After cell 19's alarm, single checks rose by about 100 a second in each process of nine cells, where a tipped cell made 400 to 900.

## The options

None is built or tested. Each changes a safeguard, and needs its own simulator rules and a review.

| Option | What stands in its way |
| --- | --- |
| Keep more notices | It would help in only one row of the table, and probably not in this run. |
| Hear both nodes every second, and carry the unbroken stretch from one to the other | A notice may reach the spare late, and both nodes may then lose it unheard. Nodes that are emptied are just those that answer late. Some pairs also went within seconds. |
| Keep the notices when a node that has not restarted is emptied | It was distrusted for missing a call, so it may have missed a notice too. |
| **Check the listed files in batches when renewing,** as filling does | The best, we think, since it believes only the records that a single check believes, and so makes a gap cheap whatever its cause. But each batch asks up to forty databases while readers wait, so it needs measuring at size. |
| Evict what a node missed, and do not empty it | It removes the trigger, but the journal must then say which writes those were. |
| For the false alarms, a watermark object for each auditor | Every reader of the watermark must then combine them, and it does not cover one auditor's late write. |

An emptying should also be logged. One line would have shown all this during the run.
