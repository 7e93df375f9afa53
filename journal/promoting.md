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

In `lost-rows`, with the profiler on and at a load of 85 to 135, the scribe's processor time for the promotion fell from 1.56 s to 0.91 and 0.93, and the
controller's for the report from 2.1 s to 1.4.

Setting aside 57,000 rows of 2 KB that are here took 3.2 to 3.7 s in one stream, and 2.1 to 2.6 s in four, once 3.8, at loads of 85 to 165. The server's processor time
rose from 2.9 s to about 4.6, as the streams contend for the log and for the ends of the indexes.
