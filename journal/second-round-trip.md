# What the fixes of 0.6.0 cost the main job

A put now [waits for its outcome](acknowledging-later.md), and the database checks [its basis](basis.md). We ran `bench pause --switches 5 --no-patroni` and then `bench emergency`,
on `35bcc30` (0.5.0) and `03ee636` in turn, three times each. [Performance](../docs/performance.md) has the method. The changes were not timed apart.

| | 0.5.0 | `03ee636` |
| --- | --- | --- |
| CPU-seconds spent waiting for the host | 2,887; 44; 472 | 99; 43; 326 |
| A write between switches: p50, ms | 1,448; 126; 169 | 266; 228; 302 |
| Its p99, ms | 6,903; 219; 296 | 398; 292; 491 |
| Its p99 during switches, ms | 6,621; 397; 877 | 1,321; 690; 889 |
| The median pause, s | 3.66; 0.25; 0.34 | 0.31; 0.27; 0.42 |
| The worst pause, s | 5.42; 0.30; 0.41 | 0.39; 0.44; 0.55 |
| Failed writes during switches | 34,505; 0; 0 | 0; 0; 0 |
| To open writes after a failover, s | 1.32; 0.83; 0.95 | 0.89; 1.00; 1.05 |
| To the report, s | 8.40; 2.88; 3.24 | 2.61; 2.78; 3.37 |
| To repair, s | 18.1; 12.2; 14.8 | 11.6; 12.0; 13.3 |

The host starved the first run of 0.5.0, so that pair says nothing about the code. Only the second pair had a quiet host for both.
There a write took 102 ms longer, of which 80 are the round trip. The median pause was 0.02 s longer, and the worst 0.14 s. The report and the repair did not change.

So no put can meet a p99 of 200 ms until puts are carried in the journal, which takes the second round trip away again.
