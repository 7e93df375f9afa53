# Opening writes after 57,000 lost rows

With rows stalled, `bench emergency` opened writes after 2.6 s against a target of 2, reported after 5.5 s against 5, and repaired in 32.1 s against 30.
With only bodies stalled it took 1.0, 3.0 and 16 s. The promotion had never been profiled.

`promoting/timeline.py` runs any benchmark with the harness's calls timed, and can sample stacks. Its own `lost-rows` needs no load: it sends
60,000 intents, says that they committed, and fails over. `promoting/strand.py` times the database alone.

## The timeline

One run of `emergency` at `25fda9b`, with its lab in memory, on a 32-thread machine that other jobs kept at a load of about 70.

| Seconds after the command | What happens |
| --- | --- |
| 0 to 0.26 | Python starts, and the order reaches the controller. |
| to 0.51 | The checks. One round trip, and then 0.14 s of opening connections to the body stores. |
| to 0.76 | The seal: three round trips. The scribe is idle. |
| to 0.98 | The scribe opens its own connections, and waits for a heartbeat to be safe. |
| to 1.64 | It reads seven pages of the journal, asks which rows are here, and journals the losses. |
| to 2.54 | It applies deletes, sets the losses aside one page at a time, and evicts. |
| to 2.68 | It decides the open intents, and makes that safe. |
| to 2.82 | It reads its own 57,000 losses back, to find the last 300. |
| to 2.97 | The first write is acknowledged. |
| 2.93 to 3.63 | The controller, idle until now, reads the same journal for its report. |
| to 6.9 | The pages of the report |

The scribe computed for 1.53 of the promotion's 2.06 s. A profile had asyncpg's encoding of arrays first, at about 0.25 s: it asks of every element whether
it is another array, by abstract base classes. Evicting took 0.27 s, half of it in redis-py's loop over a command's words. Decoding took 0.17 s.

In the rejoin, setting rows aside took 7 of the 10 s before the repair began. The two auditors took turns, since each call held two exclusive locks.

## Options

| Option | Verdict |
| --- | --- |
| Open writes first, and hold back only the lost keys | Not built. Guards and readers go by one flag, `promoted`. A resend, a delete and a late row are each judged against the losses in the database. The report would come no sooner. |
| Record one range of versions instead of each loss | Not built. A resend needs its key and request, and a range with holes needs a new column, which stalls a rolling upgrade. |
| Let the auditors set aside and evict, as they share a report | Not built. It would take about 0.4 s off the scribe, but a frozen auditor would then delay every failover. |
| Evict only the keys whose rows were here | No. A database that went backwards lacks a row that the cache still has. |
| Leave evicting to the cache's own lane, and let readers pass the cache over meanwhile | No. Every read would go to the database just as the site takes over. |
| **Set losses aside in four parts, split by their locks** | Taken. The exclusive gate only served to end a commit that hangs with a key's lock, and behind a closed fence there is none. At the writer it is still closed. Rows of adopted tables stay in one transaction. |
| A new SQL function for the parts | Built, and dropped: a new auditor may run before its site's schema is upgraded. With the old `strand` the parts just take turns. |
| **Pass small rows as JSON** | Taken, for `holds`, `strand` and findings. In the scribe's profile, encoding fell from 0.28 s to 0.07. The server spends up to 0.4 s more, before it takes any lock. |
| **Pack cache commands with hiredis directly, and drop a batch's tickets in one call** | Taken: 0.16 s against 0.27. |
| **Apply no page of deletes that the auditors have passed** | Taken. Their lane does not wait for rows, so that is all but the last page. Each such call had locked keys all over, between the parts above. |
| **Connect during the checks and the seal** | Taken. Connecting at the start of the process would also do, but would keep a Cassandra session in every spare scribe. |
| **Read the journal while its last entry is made safe** | Taken, twice. Only safe entries are ever read, so the order of a loss and its undoing stands. |
| **Read the report's window during the promotion** | Taken: 0.11 s of the report against 0.46 to 0.70. The scribe now publishes the window's start at once. If that changes, the controller reads again. |

We had guessed that the database was the limit, at 16 µs a loss under one lock. It was the second limit: splitting alone left the scribe as busy as before.

## Results

`3e8ff3d` and `94e0749` in turn, three times, on a 32-thread machine that ran nothing else, with the lab on its disk. The first pair waited most for the host.

| Seconds | Before | After |
| --- | --- | --- |
| `lost-rows`: the promotion | 1.76, 1.55, 1.57 | 1.34, 0.82, 0.88 |
| The scribe's processor time in it | 1.26, 1.18, 1.24 | 0.91, 0.68, 0.72 |
| From the command to its end | 2.36, 2.13, 2.14 | 1.97, 1.34, 1.41 |
| From the command to the report's end | 4.55, 4.23, 4.14 | 4.13, 3.41, 3.16 |
| `strand.py`: 57,000 losses whose rows never came | 0.72, 0.54, 0.52 | 0.39, 0.37, 0.34 |
| The same with their rows of 2 KB here | 3.52, 3.36, 3.16 | 1.90, 1.53, 1.59 |
| The server's processor time for that | 3.35, 3.19, 3.04 | 4.62, 4.11, 4.22 |

The report's own step hardly changed: 1.7 to 2.1 s against 1.9 to 2.1. Its gain is nearly all the promotion's.

One run of `emergency` with rows stalled followed there, at `94e0749`. Writes opened after 1.93 s and the report took 4.75 s, but the repair took 39.1 s.
That machine waited 1,588 processor seconds for its host, against 121 and 240 in [the earlier runs](repairing.md#results), so the repairs cannot be compared.

**The rejoin showed no gain from the split.** Setting aside took 9.9 s in that run, six times what `strand.py` takes, and the repair began after 12 s.
The old site's database has then just recovered from a crash, with a cold cache, and writes every row to its log again, in the lab's segments of 2 MiB.
We suspect the disk rather than the locks, and did not find out. Marking a row as stranded where it lies would avoid the copy, and needs a new column.

A run on the busy machine, at a load of 150, passed every check, but its clients were 6 s late and its times mean nothing.

## What reading ahead cost

With it, the controller took 345 MiB for a report of 600,000 keys, against 234 before. We think that the cancelled task's traceback kept the first window alive, and
now drop the task. One run on an overloaded machine then took 220 MiB for 487,000 keys, which is also read in three passes.
