# The long checks of 0.7.0

## Fresh seeds

The goal was 2,000. Only 300 ran, on two to four cores of a full machine, and none failed. They ran while 0.7.0 was being built, so most were on commits that lack some of its changes.

| Commit | Seeds | `--carry all --repair` | `--lose-data` | Plain | Failed |
| --- | --- | --- | --- | --- | --- |
| 188ee0c4 | 7000000 to 7000047 | 24 | 24 | 0 | 0 |
| 188ee0c4 | 7000048 to 7000071 | Stopped part way, and not counted | | | |
| f8d5a8e9 | 7000072 to 7000119 | 24 | 12 | 12 | 0 |
| 3b24d6e6 | 7000120 to 7000167 | 24 | 12 | 12 | 0 |
| 28d972af | 7000168 to 7000215 | 24 | 12 | 12 | 0 |
| 76309d6f | 7000216 to 7000263 | 24 | 12 | 12 | 0 |
| bedfb4d7 | 7000264 to 7000311 | 24 | 12 | 12 | 0 |
| 96ff9d64 | 7000312 to 7000323 | 12 | 0 | 0 | 0 |

On 0.6.1 about one fresh seed in 200 failed, so 300 that pass do not show that the rate has fallen.

## The nine seeds that failed on 0.6.1

| Seeds | Fault | Its script, in tests/simulation/ |
| --- | --- | --- |
| 2027011225 | [A late call stopped the writer](../bugs/late-call-rewinds-the-writer.md). | test_late_calls.py |
| 2027011459 | [Voided doubts came back](../bugs/voided-doubts-return-as-damage.md). | test_voided_doubts.py |
| 941106 | A simulated transaction outlived its server's restore. | test_late_calls.py |
| 940625 | The simulated tables did not show their gaps to the rejoin. | test_voided_doubts.py |
| 940600, 940674, 940815, 941233 | The checker excused [a put in doubt](../bugs/rebooted-keepers-need-a-give-up.md#what-cannot-be-settled) only beneath a void range. | test_excuses.py |
| 2027011066 | The checker did not excuse rows that went with the only whole database. | test_excuses.py |

The last seven passed with only the simulator and its checker changed. Both excuses were too wide at first: one dropped every check of transactions, and the other counted a reboot from before the put. An independent check had them narrowed. 2027011066 ran again after that. For the four with puts in doubt, we only compared their logged faults with the narrower rule.

## Seeds that failed in CI

On c564f88d, seed 239 with `--carry all --repair` showed [two faults of the rejoin](../bugs/rival-misses-collected-writes.md). Both are fixed, and the seed then passed.
