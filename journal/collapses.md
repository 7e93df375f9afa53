# Commits that queued for each other, and a limiter that admitted all or nothing

At 2,000 writes a second, 0.6.1 sometimes refused a third to a half of its writes with no fault in sight. Samples of `pg_stat_activity` showed why: of 18 possible commits, 14 waited for an advisory lock and one ran.

A commit keeps its locks until the disk and the replica have answered. Any delay made the batches larger, and two batches of 30 share one of the 1,024 stripes 95 times in 100. The shard then committed one batch at a time, which kept the batches large.
Once 17 of a process's writes were 1.5 s late, its limiter refused every new one, until the queue was gone and it admitted every one again.

## The commit

| Option | Verdict |
| --- | --- |
| A second, set-based function for plain puts | Tried on 0.6.1, where it cut the refusals to 2 to 15%. It repeats the rules, and leaves out conditions and idempotency keys, which are most of real traffic. |
| Split a batch four ways by its stripes | Tried on 0.6.1: 0 to 10% refused. It takes four of a process's six connections, and one failed part makes the whole batch "unknown". |
| Commit without the sync, let go of the locks, and then wait for the disk | Not built. Readers would see rows that a crash takes back. |
| More stripes | Not built. Replication and repairs lock any number of keys in one transaction, and 1,024 is what keeps them inside the server's table of locks. |
| **Judge and store by sets** | `judge` is one query, which the planner makes a part of the batch's statement, and of `preview`. |
| **Share the stripe, and lock the key** | Two commits meet only on a key that both write. All else still takes whole stripes. |
| **Wait for no other commit** | The first call leaves out the writes whose keys are taken. They go again in a patient call, of which a process has one at a time. |

**Two writes of one key in a batch** are the difficulty of a set, since the second's verdict depends on the first. Carrying the head along in a loop would have restated half of the rules.
Rounds, with each key's first write and then each key's second, would store the rows out of the order of their stripes, and replication would then deadlock with the auditors' copying.
So the sorted batch is cut wherever a key recurs, and each run reads the tables anew.

[compare.py](commits/compare.py) installs the old scripts beside the new. Over 1,000 random histories, with batches of up to 12 writes to five keys among losses, voids, bars and copies, all 43,028 verdicts were the same, and so were the revisions, heads, retirements and requests.
[test_rows_agree.py](../tests/stores/test_rows_agree.py) now holds batches against the simulator's rows for good.

### What sets gain by themselves

The server's processor time for a write of 2 KB, in ms, with Zipf 0.8 over 100,000 keys. It is one run, with old and new calls in turn, at a load average of 112.

| Writes in a call | 1 | 2 | 8 | 32 | 100 |
| --- | --- | --- | --- | --- | --- |
| Plain: before | 1.31 | 0.78 | 0.41 | 0.28 | 0.26 |
| Plain: now | 1.53 | 0.83 | 0.29 | 0.16 | 0.13 |
| With a condition and an idempotency key: before | 1.39 | 0.90 | 0.53 | 0.38 | 0.34 |
| The same: now | 1.58 | 0.86 | 0.34 | 0.18 | 0.15 |

**We guessed that a lone write would cost no more, and it costs 0.2 ms more.** PostgreSQL sets up every node of a plan for each statement, used or not, and the two large statements have dozens. The break-even is at two or three writes, so the saving depends on [waves](write-waves.md).
The old loop's largest cost for each write was none of the rules: it read the view `floors` again, which takes 0.12 to 0.17 ms.

### What the locks gain by themselves

That was not measured. [A test](../tests/stores/test_postgres.py) shows that a commit which waits for its disk holds up only the patient writes of its own key, and not even those of its stripe.
The figures under [Together](#together) are for sets, locks and the limiter at once.

### The table of locks

Our first version locked single keys for up to 100 writes. A reviewer counted: 25 guards with four such calls each, after a stall, could fill the server's table, which has 64 places for each connection.
The limit is now 50. A guard sends no more of its clients' writes in a call, and a larger call takes whole stripes as before. That bound is computed, not tried.

## The limiter

A write now counts from its admission, not from when it reaches the store a round trip later. Once the store is late, [a process admits](../src/siteswitch/runtime/capacity.py) only as many at a time as the store has answered in the last second, plus the time that a write takes by itself.
By Little's law that holds the queue at about a second, whatever the store's rate. No rate has to be configured or probed for.

| Option, all by reasoning | Why not |
| --- | --- |
| Always limit to the recent rate | A burst after a lull has no recent rate. So has the new site just after a switch, when every held write arrives at once. |
| Begin when the queue has stood for 0.25 or 0.5 s | It would refuse writes during a slow sync, or at a cold store, which are served today. So the sign is the old one: 17 writes that are 1.5 s late. |
| Limit only while the store is late | That is the old swing. It now limits until it has refused nothing for a whole span. |
| A queue of 0.5 s | A store that takes 1.2 s whatever its load would be cut down to 17 writes and kept there. So the span includes a write's own time, which is learnt from those that found no queue. |

On virtual time, stores of 20 and 300 writes a second were offered 1.2, 2 and 4 times as much. Each kept at least nine tenths of its rate in every second, and from 12 s on no admitted write took over 2.1 s: [test_capacity.py](../tests/guard/test_capacity.py).
**The first seconds of a sudden flood are still bad.** The sign of lateness needs 1.5 s, and all that came in that time is queued. Some of it will be older than the scribe's patience when its turn comes.

A refusal names the store, its rate and its queue. A body that got no turn used to be told that "a store does not answer".
The web process's own limit, which watches its event loop, is as it was, in a file of its own.

## Together

Three runs each on a quiet machine, 0.6.1 against 0.7.0 with these changes. The newer side also has all else that 0.7.0 had by then. Every run passed the checker.

| | 0.6.1 | Now |
| --- | --- | --- |
| `bench pause --load peak --troubled`, 10 switches: writes unserved | 38, 299, 0 | 0, 0, 0 |
| Its worst pause, s | 0.69, 1.04, 0.61 | 0.52, 0.54, 0.48 |
| Its page puts: p50, ms | 311, 215, 198 | 200, 233, 194 |
| Their p99, ms | 1,372, 2,025, 952 | 636, 1,067, 1,171 |
| The standard load, 4 switches: writes unserved | None | None |
| Its page puts: p50, ms | 151, 141, 129 | **150, 174, 163** |

The standard load's median was worse. By the simulator's count most of its commits then had one or two writes, for which the new commit is dearer, but we did not show that this is the cause. With [waves](write-waves.md#time-and-processor) it fell to 130 ms.
