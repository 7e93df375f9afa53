# The fourth climb

One run at the full size. Its question was written before its machines were started.

**Question.** [The third climb](third-climb.md) passed with carried puts, so its stall lost hardly anything, and its machines were lost between two switches. Forwarded uploads, the armed failover and much else have changed the code since.
Does the code that ships keep every promise at the full size, when the stall's 60,000 writes are really lost and repaired, and a switch is under way as 1% of the machines go?
What do [the comparison's cursor](../comparing-by-stretches.md) and the quicker check and drain gain there? Only forty full cells on real machines have a sickest cell, and every one of these waits for it.

**Where it leaves the defaults.** A stall loses writes only if they are not carried, and every process must have the same `carry_bytes`. So the whole run has `carry_bytes = 0`, and no put is carried or forwarded.

## The answer

At `1ed5f06b`, on 254 machines, for 993 core-hours. **It failed, and answered only half of its question.** [run-c-bare.json](run-c-bare.json) is the benchmark's output, less two paths.
Loaded pages had 2 KB, and loaded files after the first million 256 bytes. In the steady phases 131 of the sites' 250 machines had over 10% of their time stolen, and 47 over 30%.

- **Eleven of the thirteen rules passed,** over 1,707,239 writes. The stall held 55,955 acknowledged writes, and not 60,000, since the cut came 2 s early. The report listed 54,228 keys after 36 s, with no false alarm, and with none missing of the 254,642 surveyed.
- **The rule for the steps failed.** `rejoin` ended `needs_attention` after 378 s, since one database gave no answer in 5 s. Given again by hand, it was done in 37 s. In all, 42,791 keys were restored, 3,013 removed and 8,425 left as conflicts.
- **The rule that both sites agree is inconclusive.** The machine time ran out while the last reads were being tried again, so that step is not in the record, though its reads are.
  By a script of ours, and not by the checker, both sites gave the same version of 1,307,259 of the 1,307,753 written keys. The other 494 are pages that were unavailable at both.
  Each has an edit that lists a file whose lost upload became a conflict, and such a page waits for the operator's choice.
- **No machines were lost in a switch.** There was no time for that step, so it has still run only in one cell. One of the two switches was made.
- **The comparison had not ended after 1,143 s,** so the five planted losses were not looked for. It was slower than without a cursor.

| Seconds | Starting the machines, and copying | Loading | Filling | Warm-up and steady | The emergency | One switch | Mending, twice | The last reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Taken | 425 | About 940 | 222 | 45 | 739 | 90 | About 170 | 331 |

## What it showed, worst first

| What | The evidence |
| --- | --- |
| **After a failover that loses writes, the survivor sheds over a quarter of its reads,** in nearly every cell. | 26% failed until the rejoin and 31% during it, against 0.8 and 2.2% with carried puts. Held pages that had to be checked against the stores rose from 160 a second to 60,000 within eight minutes, and those that the cache lacked from 2,300 to 44,000. No cache was full. We suspected the limit on notices about lost files. [The cause](../reads-after-a-large-loss.md) is that each cell's cache node and its spare were both emptied, after which a process doubts every page that lists a file. |
| **Our cursor let cells stand still.** | Sixteen cells compared their files, in 542 to 922 s, where thirty-nine had taken 268 to 594 s before. No other ended in the next 220 s, though there were no edits, and three were still under a fifth of the way. See below. |
| The repair is slow beside that. | It took 334 s for its first pass, on databases that did twice the steady work of a writer. Forty thin cells had taken 92 s. |
| One starved Garage node of three stops its cell's copying. | West's cell 22 was five minutes behind on files, for the last two with no edits, while a host took 69% of one machine. It caught up within 15 s of our cutting that machine's power. The same cell was last in the switch's first three rounds, and at its fence. |
| A store is taken to have gone backwards when it has not. | That was logged six times in four cells, and nothing had been restored. Two auditors that write one watermark [can cause it](../reads-after-a-large-loss.md#stores-that-had-not-gone-backwards), which fits three of the six. Each time, pages that list that cell's files are doubted, and its comparison begins again. |
| The switch's check is quicker, and the rest is not. | The check took 6.7 s, against 18.5. The drain took 42 s and the pause 5.2, with nothing carried and the comparison under way, so they say little about the drain's changes. |
| The content still waits for its last part. | No cell ended before 724 s. Nothing logs the pieces, so we cannot say whether they helped. |
| The slowest puts are those of a few starved cells. | Five cells had 97% of the slowest hundredth of the steady page puts. Each had a machine with 40 to 55% stolen. The median cell's p99 was 0.72 s and the best 0.50, so even well machines miss 250 ms with bare puts. |
| So are the reads that are shed before a failover. | Of the eight cells that failed most reads in each steady phase, at least six had a machine with over 40% stolen, most often the front, which also holds the readers. |

We found no sound fix for the last two, nor for the cell that took no write for 111 s in the third climb, whose logs are gone. It did not recur, but neither did its fault.

### Why cells stood still

A whole listing waited out a fault for as long as it had run, up to ten minutes. A stretch begins that count again, so it gives up after 10 to 25 s. The controller tries a step for 30 s more, and then leaves that cell until every other has ended.
No log shows this. We infer it from the cursors: cell 19's was older than a fault 187 s after the failover, while cell 22, which had begun again, reached 4.2 million files.
The controller now tries a step for as long as any other cell goes on. Its test fails without that, but it has not run on real machines.
An independent check found no omission in it, and two weaknesses. A cell counts as failing until its retried step returns, so one can still stand still if all the others are in such a retry. And the tries do not back off from twenty a second.

## By hand

- **One shard was loaded twice.** Its replica took over near the end of the load, because the primary did not answer, and the loader then gave up. We noticed after nearly six minutes.
  We ran the loader on the new primary, emptied the files that the first try had left there and in its copy, and wiped and restarted the old primary's machine. We also restarted the benchmark, before its first step, for new time limits.
  That cost about 470 s, or 155 core-hours, which is what the later steps lacked.
- We cut and restored east's power, and gave the second `rejoin`. The record has only the first.
- We cut the power of cell 22's starved machine at west, 1,528 s into the run, so that the last reads could begin. The record does not have that.
- We gave up the machines, and then ended the benchmark, when the machine time was spent. Its last tries of the 494 pages fell in those seconds.
- A script read each web process's metrics every 10 s. We also read logs, `status` and the comparison's cursors.

## Our wrong guesses

- We planned 750 core-hours, with nothing for an accident. We also waited for the loading's end without watching its count of machines, which had dropped by one.
- We took a cursor for a pure gain, and tested it against deaths. We did not test it against a store that fails for a minute, which the old listing had been built to bear.
- We expected the repair to be the danger of a bare run. It was the reads, which forty thin cells had made at a hundredth of the rate.

## Beside the third climb

Hosts took over 30% of the time of 37 machines in the third climb and 47 in this one, here called *starved*.

| Step | Target | Defaults, at `7cd3e082` | `carry_bytes = 0`, at `1ed5f06b` | Cause of a miss |
| --- | --- | --- | --- | --- |
| Verdict | Pass | Pass | **Fail** | The rejoin had to be repeated. Eleven rules passed, and the last reads went unjudged. |
| Reads a second | 400,000 | 397,038 | 393,275 | Starved cells shed reads. |
| Read p99 | 100 ms | 558 ms | 1,579 ms | The same. |
| Page put p99 | 250 ms | 2,437 ms | 1,844 ms | Five starved cells. The second run's median cell had 720 ms. |
| Failover: puts open | 1.5 s | 2.0 s | 5.3 s | Applying the tombstones. |
| Its report | 4 s | 16 s, for 971 keys | 36 s, for 54,228 | The slowest cell doubled it. |
| The survivor's reads a second | 400,000 | 398,898 | 340,854, later **276,939** | [Cache nodes were emptied](../reads-after-a-large-loss.md), probably after timeouts, so held pages needed checking again. |
| Rejoin and repair | 60 s | 82 s | **378 s,** then 37 more | Catching up; overloaded databases. |
| Comparing the stores | 5 minutes | 22 minutes | **Unfinished** at 19 | A restarted listing; cells that halted after faults. |
| Worst pause of a switch | 0.5 s | 2.3 s | 5.2 s | The slowest cell. |
| Writes failed; reads served meanwhile | 0; 99.99% | 351; 97.5% | 757; 95.6% | Starved cells. |
| Losing 1% of the machines | During a switch | Between switches | Not reached | Mistimed; out of time. |
| The other cells' reads served then | 99.9% | 98.1% | | Starved cells. One cell that was hit took **no write for 111 s.** |
