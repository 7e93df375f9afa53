# A write as a state machine, in waves

`Writer._attempt` was one coroutine for puts, deletes, resends, replays, trials and dates. It decided its rules between its calls, retried both by recursion and by returning `None`, and had no deadline.
The intent belonged to the caller's task. If that was cancelled during the commit, nobody told the journal or evicted the key, and the watermarks stood for 3 s until the scribe asked the database.
And at 333 writes a second in a process, nearly every batch held one item.

## The shape

| Part | Job |
| --- | --- |
| [protocol/writing.py](../src/siteswitch/protocol/writing.py) | One try: which step comes next, its fate for the journal, what its answer waits for, and whether it may be called refused. No I/O. |
| [guard/write/waves.py](../src/siteswitch/guard/write/waves.py) | Takes the steps, and owns each try until its outcome has been sent. |
| [guard/write/writes.py](../src/siteswitch/guard/write/writes.py) | What has no intent: admission, a delete's preview, one loop of retries, the deadline, and the answer to a resend. |

A step that suits a batch has a queue: the intent, the parcel, the look at a condition's head, and the commit. The task that makes the call moves all of its tries on, with no future and no wake-up for each.
Because the core is pure, [one test](../tests/protocol/test_writing.py) walks every way through it, with each step succeeding, failing, or being given up before or during its call.

| Option | Verdict |
| --- | --- |
| A quick path for plain puts beside the old one | Not built. Two paths, and real traffic has conditions and idempotency keys. |
| A generator that yields its calls | It reads in order, but its state is a program counter. Nothing outside can ask it whether a refusal would be true, which the deadline needs. |
| One coroutine that carries a wave from end to end | Waves split, by shard and by slow bodies, and must merge again when the database is behind. Queues do both. |
| One call to Cassandra for a wave's bodies | [Measured before](write-cost.md#batches-in-cassandra): a node syncs a batch's bodies in turn, so the stage went from 7 ms to 13 or more, and the node saved nothing. Each body keeps its own call and task, which is also why a slow one holds up no other. |
| One beat of 20 ms at every step | Tried on 0.6.1. A write that met no queue took 23 ms longer, since it waited for the beat that its own last step had set. |
| **Pace only the entrance** | Intents leave at most every 10 ms, and at once after a lull. The wave then stays together by itself. Only its bodies scatter it, so a row waits up to 5 ms for the others. |

**Clients and repairs do not have separate entries,** though the plan asked for that. A client's resend can turn into a repair's write halfway, when its first try has been given up. So the core reads the author off the write, once, and a table of three rows has all that the steps do differently for it.

## Calls

For each page put with an idempotency key, in one simulated web process, with arrivals at random: [calls.py](write-waves/calls.py). Simulated time has no cost for the processor, so the medians show only the waiting.

| Puts a second | Calls before | Calls now | Median before, ms | Median now, ms |
| --- | --- | --- | --- | --- |
| 3 | 6.0 | 6.1 | 92.9 | 92.5 |
| 50 | 6.0 | 5.6 | 94.9 | 96.0 |
| 333 | 4.3 | 2.7 | 99.0 | 100.4 |
| 667 | 3.0 | 2.0 | 100.2 | 100.8 |
| 333, a third of them conditional | 4.6 | 3.5 | 99.0 | 100.8 |

One of those calls is always the body's. The simulator now calls one version in sixteen contended, which adds up to 0.2 calls to the newer figures.
Conditional puts leave their wave for the look at their heads, and commit apart from it.

## Time and processor

The standard load at 2,000 writes a second, on a quiet machine, in turn with 0.6.1. The newer side is all of 0.7.0 at `d2874237`, so no figure here is the waves' alone. Every run passed the checker.

| Two runs each | 0.6.1 | Now | Target |
| --- | --- | --- | --- |
| A page put: p50, ms | 147, 163 | 130, 130 | 110 |
| Its p99, ms | 248, 245 | 174, 171 | 200 |
| Processor time of all nodes for a write, ms | 10.5, 10.6 | **10.9, 10.8** | 5 |
| The web processes' part of that | 3.0 | **3.1** | |

In a third pair of runs, the machine's host took 2,080 and 693 seconds of processor time away. 85,459 and 10,882 writes then went unserved. We have no run at 4,000 writes a second.

**We expected a third fewer calls to save a web process about as large a share of its time, and no saving shows.** We did not find out whether the waves save nothing, or whether the rest of 0.7.0 has spent it.

A put's stages took 106 ms for the intent, 8 for its content, 8 for its row and 3 for the cache. So the median misses its target mostly in the 26 ms that the intent takes beyond the round trip. The wait for a wave is about 5 of those, and the rest is in the scribe, the keepers and the link.

### Where a web process spends its time

One profile by [cost.py](write-waves/cost.py), with 333 writes a second offered to the process. The machine was so busy that it refused a third of them, and py-spy overstates writes to sockets.

| Share | What |
| --- | --- |
| 19% | Calls to PostgreSQL: 9 for commits and 9 for reads that miss. Nearly all of it is inside asyncpg's `execute`. |
| 8% | The event loop |
| About 15% | HTTP: taking the request in, rendering, and the answer |
| 6%; 5%; 5% | Valkey; Cassandra; the journal's nodes |
| 4%; 2% | The caller's side of the write; sealing its parcel |

There is no hot spot, and nothing was changed on the strength of it. Even a web process that cost nothing would leave 7.7 ms: Cassandra has 2.8, PostgreSQL 2.0 and Garage 1.3. So 5 ms is out of the write path's reach. These are the next things that we would try, none of them built.

- Partition Cassandra's bodies by a range of versions. In a trial on 0.6.1, sixteen bodies in one partition took 0.27 ms each, against 1.0 to 1.3.
- Send a shard's writes to fewer processes. A wave now has about three writes, and a write costs the database 0.83 ms in a call of two, and 0.29 in one of eight.
- Make the view `floors` cheap. Each commit, preview and read of heads pays about 0.15 ms for it.
- Size the web process's own limit by its rate, as a store's is. It made all of that profile's refusals, with its fixed 64 places, and we have not measured what share of its best rate a flooded process keeps.

## The deadline

A write has 20 s, and the time to store its body twice at 2 MB/s. That is longer than any one wait that we mean a write to outlast: 15 s for a scribe's restart. It is a bound for faults that add up. [The limiter](collapses.md) is what keeps an overloaded site's writes short.

At 18 s the try is given up, and begins no further step. It is called refused only if nothing can make it take effect: its commit has not left, and if it is a delete or an early put, the journal safely has its refusal within the last 2 s. Otherwise the answer is unknown.
A caller that is cancelled gives its try up in the same way. [test_waves.py](../tests/simulation/test_waves.py) hangs each call in turn, and then either frees it or fails over.

A reviewer ran nine seeds in which a third of the writes met a deadline of at most 0.3 s, and no promise broke. They also found that a resend whose verdict of "duplicate" came in the last 2 s was told that it had been withdrawn. The suite's own seeds never reach 20 s.
