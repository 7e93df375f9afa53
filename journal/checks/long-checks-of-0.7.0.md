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

## Fresh seeds beside the leader lease and the new write path

The goal was 1,700. Only 364 ran, since they waited whenever the machine's load was over 58, and it mostly was. They ran in batches of four, on main or on a commit under review, so two rows' ranges can interleave. Seeds 7100284 to 7100291 were skipped.

| Commit | Seeds | `--carry all --repair` | `--lose-data` | Plain | Failed |
| --- | --- | --- | --- | --- | --- |
| 185e0232 | 7100000 to 7100031 | 16 | 8 | 8 | 0 |
| 5685d6ae | 7100032 to 7100063 | 16 | 8 | 8 | 1 |
| a8c8e350 | 7100064 to 7100079 | 8 | 4 | 4 | 0 |
| 25f6e836 | 7100080 to 7100083 | 4 | 0 | 0 | 0 |
| 06533101 | 7100084 to 7100135 | 8 | 8 | 4 | 0 |
| 9b4bb9f4 | 7100096 to 7100111 | 8 | 4 | 4 | 0 |
| 37a43c65 | 7100112 to 7100127 | 8 | 4 | 4 | 0 |
| a1f83fb8 | 7100136 to 7100151 | 8 | 4 | 4 | 0 |
| 7ce600c7 | 7100152 to 7100183 | 16 | 8 | 8 | 0 |
| bc59329e | 7100184 to 7100187 | 4 | 0 | 0 | 0 |
| d2874237 | 7100188 to 7100195 | 4 | 0 | 4 | 0 |
| 0c727df3 | 7100196 to 7100199 | 0 | 4 | 0 | 0 |
| b6336d16 | 7100200 to 7100203 | 4 | 0 | 0 | 0 |
| 06c332c0 | 7100204 to 7100231 | 12 | 8 | 8 | 0 |
| 87438c7f | 7100232 to 7100271 | 12 | 4 | 8 | 0 |
| ddb5922a | 7100240 to 7100255 | 8 | 4 | 4 | 0 |
| 4dcca293 | 7100272 to 7100279 | 4 | 4 | 0 | 0 |
| 45a70b2b | 7100280 to 7100283 | 4 | 0 | 0 | 0 |
| 36441a22 | 7100292 to 7100311 | 8 | 8 | 4 | 1 |
| 7dadd5d8 | 7100312 to 7100331 | 12 | 4 | 4 | 0 |
| 17676d6e | 7100332 to 7100371 | 20 | 8 | 12 | 0 |
| All 364 | | 184 | 92 | 88 | 2 |

| Seed | Fault | End |
| --- | --- | --- |
| 7100046, plain | [The journal was collected on the marks of a restored database](../bugs/journal-collected-on-stale-marks.md), which lost acknowledged writes. | Fixed, and the seed then passed. |
| 7100292, `--lose-data` | A false alarm. A transaction was placed, and the power failed before it committed. The writer's database was restored twice. A failover then decided the transaction, could not read its values, and listed its rows as `lost`, where `maybe_lost` is true. Its sealing key had gone with a restore. | [Fixed](../bugs/applied-write-listed-as-lost.md), and the seed then passed. |

Two failures in 364 is about the rate of 0.6.1.

## Fresh seeds and drills beside the last features

Seeds 7300000 to 7300279 ran on nine commits from 4f7d6bae to 5679585c: 140 plain, 72 with `--lose-data`, and 68 with `--carry all --repair`. None failed. None had the seats, and only 52 had forwarded uploads.

At 4f7d6bae, 25 of the 61 drills ran once each, bare and with `--repair`, at load averages of up to 129. All passed:
aborted-switches, bodies-without-rows, busy-housekeeping, careless-copy, cuts-during-switches, dangling-rows, expired-tombstones, frozen-nodes, harmless-commands, hung-database, hung-fence, interrupted-rejoin,
killed-nodes, lagging-blobs, lagging-defaults, late-blob, long-partition, new-writer-lost, power-cuts, preflight, restored-nodes, returning-deletes, second-failover, stranded-resends and wiped-nodes.
The others, and every drill's other three forms, did not run, since the machine had no room.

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
