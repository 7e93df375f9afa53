# Reads that a healthy site refused

## The problem

`bench reads` failed in two of four runs at `089bfef`: 655 and 1,027 of 100,000 cached reads did not give their page, and it had not kept
the answers. A wrong body could not be ruled out. It later failed once in three runs at `83c132c` too, by 5,131. That commit has the earlier cache
client, which cleared our first suspect. Its host stalled nothing, and its reads took 39 ms at the median and 143 ms at p99.9.

## Bringing it about

[provoke.py](web-server/provoke.py) sends 48,000 reads over 256 connections, stops one process again and again, and keeps the reason for each refusal.
It does not check bodies. The lab was in memory, on a busy machine. The exception is †, which is three runs of `83c132c` on a quiet one.

| Stopped | For, and then running for | Refused | Reason |
| --- | --- | --- | --- |
| Valkey | 0.3 and 1 s; 1 and 1 s; 2 and 2 s | None | |
| The web process | 10 and 10 ms; 0.2 and 1 s; 0.6 and 1 s | None | |
| † | 2 and 5 ms | 8,662, 18,981, 8,530 | "This server is overloaded." |
| | 1.2 and 2 s; 2 and 2 s | 2,311; 901 | The same |
| The same, after the first change below | 1.2 and 2 s; 2 and 2 s | None | |
| | 3 and 2 s | 5,922 | "This site cannot be sure of its data" |
| The same, after both | 2 and 5 ms; 1.2 and 2 s; 3 and 2 s; 5 and 2 s | None | |

A process refused all but 64 requests at a time once every tick of its event loop had been 20 ms late for a second. At 6,000 reads a second, 256
of them take 40 ms, which is just enough if the clients fall into step. One short turn starts the second afresh, which may be why three tries at `705eb8d`, on a busy machine
and at as few as 2,700 reads a second, had all passed. We had wrongly counted them against this guess. The answers of the three failed runs remain unseen. That they were these refusals is an inference.

## Overload

The rule was made for writes, which take many turns each. It did reads no good: most of a read's cost is the server's, which a refusal pays too, and each had waited only 40 ms.

| Option | Outcome |
| --- | --- |
| Fewer connections in the benchmark | It hides the fault. |
| Never refuse a read | Reads that wait for a store would pile up with no bound. |
| A higher limit for reads, in the same count as writes | 64 reads in hand would shut out every write. |
| Count them apart, and refuse reads only beyond 1,000 | Our first fix. Under a flood of writes, reads took the process, and the drill `overload` failed. |
| **The same, but while writes are being refused, both share the 64 places** | A thousand reads are 0.15 s of work if cached, and 0.35 s if not. A flood of writes is handled as before. |

These are all our runs of `overload`, on labs in memory and a machine with 32 threads that other work overloaded. ‡ marks a run whose clients could not keep up, which is a premise of the drill.
The four at a load under 80 alternated.

| Rule | Load average | Verdict | Writes taken in the flood | Median read, s |
| --- | --- | --- | --- | --- |
| The old one | 116; 76; 49 | Pass; pass; pass | 2,952; 6,205; 8,511 | 0.51; 0.44; 0.45 |
| Counted apart | 107; 115 | Fail ‡; fail ‡ | 431; 390 | 5.3; 3.0 |
| Shared while writes are refused | 160; 119; 122 | Inconclusive ‡; fail ‡; fail ‡ | 3,676; 3,225; 3,027 | 0.54; 0.58; 0.98 |
| | 64; 51 | Pass; pass | 5,936; 9,050 | 0.45; 0.43 |

## A lease that ran out in a freeze

A process that wakes after 2.5 s or more has no lease, and gets one in a round trip. Meanwhile it refused about a thousand reads.

| Option | Outcome |
| --- | --- |
| Notice the freeze, and wait only then | It needs a timer in every guard, and does nothing for a short cut. |
| Every read waits for a lease | At a site that is cut off, each would take the whole wait. |
| **Reads wait until 0.5 s after the first of them found the lapse** | A site that is cut off is slow to refuse for that half second, once. |

A read that has waited is like one that began later. It touches no store until the lease is valid, and that lease carries every delete that was acknowledged
before the read began. `tests/simulation/test_lapsed_leases.py` deletes a key during the freeze.
