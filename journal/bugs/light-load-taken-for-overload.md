# A light load was taken for an overload

## How it showed

Among forty thin cells, [147 writes failed during ten planned switches](../full-size/first-runs.md#run-b-a-third-time), and 114 in the next run. At the full size none did.

We guessed at a slow shard or guard across the fence. **The run's record shows that none was sent within a second of a fence.** All got 503, and 112 were for one of a site's 120 web processes: the busiest, with 48 writes a second for the usual 17.

| Writes | When | Answered after | What they share |
| --- | --- | --- | --- |
| 99 | 1.2 to 3.5 s after the first switch, and after no other | 1.6 to 1.9 s | All are pages. That site's Cassandra had never taken a client's write. Page puts took 0.55 s at the median, and 1.5 s at p99. |
| 48 | In bursts, 2 to 8 s from any fence | 0.04 to 0.23 s | Their process had 63 to 77 writes in hand, by the clients' count. |

The record keeps no reasons. We infer the causes from these times and counts, which each fit one constant.

## Causes

1. **One late answer narrowed [the window for bodies](../overload.md#uploads-to-an-overloaded-store),** although most others were timely. It is halved from what is in flight, which at a light load is a handful. A few stragglers took it below what the load needed, and bodies were refused after their 1.5 s of waiting.
2. **A process whose turns are long refuses writes beyond 64 in hand,** and each counted for 1.5 s. That allows only 43 a second once writes take so long. On a machine at 3.5 of its 4 cores they did, while no web process used over 0.28 of a core.

## Fixes

| Change | A test that failed without it | Cost |
| --- | --- | --- |
| A late answer is a straggler, and narrows nothing, if more of the requests since have ended than are in hand. It then took over twice as long as they do, which no shared queue explains. | `test_a_few_late_answers_among_many_timely_ones_fail_nothing`: 10 of 1,500 were refused. | The window narrows only once the mean is late by about 0.4 s. |
| A request counts against the processor for 0.75 s, so at least 85 writes a second are always taken. | `test_a_process_on_a_busy_machine_refuses_none_of_a_light_load` | A process that can do only 43 to 85 a second queues them until its stores' limits refuse them. |

| Not taken | Why |
| --- | --- |
| 128 places for writes | It takes the same 85 a second, but doubles the wait of every write in a true flood. |
| A window of at least 16 | That is the fixed 17 that swamped Garage. |
| Let a body wait longer | The window would still have fallen, and the scribe gives an intent up after 3 s. |
| Warm the standby's Cassandra with writes | Any slow node among forty makes stragglers, with no switch. |

[busy_machine.py](../overload/busy_machine.py) brings the second cause about on a lab. It sends 720 puts, 60 a second, through a web process that runs for only a share of the time. Each figure is one run, at a load average of about 44.

| Its share | Refused, before; after | Median wait, s, before; after |
| --- | --- | --- |
| 12% | 138; 5 | 1.2; 2.8 |
| 8% | 258; 51 | 3.6; 4.9 |

So such a process now makes its clients wait, where it refused them. `drill overload` still passes.

The first fix has run only before models of a store, and [uploads.py](../overload/uploads.py) was not run again. Neither fix has run on forty cells.
