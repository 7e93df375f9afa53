# Does memory level off?

**The question.** In an earlier run of 12 minutes, auditors grew by 35 to 123 MiB and web processes by 23 to 43, with no plateau.

**The run.** [soak.py](soak/soak.py) ran once at `35bcc30`, on a small lab: 20 writes a second to 1,000 pages, rounds of 5 a second to one page, and 12 switches. Every round passed the checker.
It was meant to last 105 minutes, and was stopped after 72 to free the machine, whose load average passed 200 at times. No transaction was left open. [The samples](soak/samples.csv) cover each node's main process.

| At east, MiB | Minute 10 | 30 | 50 | 70 |
| --- | --- | --- | --- | --- |
| The keeper's memory | 71 | 71 | 72 | 72 |
| The scribe's | 80 | 80 | 81 | 81 |
| The busier auditor's | 108 | 116 | 117 | 120 |
| The controller's | 97 | 98 | 100 | 100 |
| A web process's | 91 | 93 | 93 | 93 |
| Garage's | 255 | 281 | 293 | 313 |
| The keeper's disk | 11 | 25 | 39 | 52 |
| PostgreSQL's disk | 98 | 194 | 206 | 207 |

**What it shows.** Most of the early growth is warm-up. One auditor at each site still gained 4 MiB in the last 40 minutes, which this run is too short to call a leak or to clear.
The journal had not reached `retention.journal_records`, so its disk could not level off.

**With a transaction left open.** A second run, at `796ab58`, kept one open at each primary. It too was stopped early to free the machine, after 82 of 120 minutes and 14 switches. Every round passed the checker.
At minutes 10, 30, 50, 70 and 80, PostgreSQL's disk held 114, 264, 316, 365, 387 MiB, so it no longer levelled off. The busier auditor had 109, 118, 119, 123, 123 MiB ([the samples](soak/open-transaction.csv)).

**Two hours, with carried puts.** A third run, at `a13935e`, also kept a transaction open. All 22 rounds passed the checker, and all 22 switches were done ([the samples](soak/two-hours.csv)).
At minutes 10, 30, 60, 90 and 120 the busier auditor had 109, 115, 119, 123 and 125 MiB, and east's other harness processes gained at most 4. **No disk levelled off:** PostgreSQL's held 115, 259, 350, 425 and 504 MiB, and the keeper's gained 1 a minute.
